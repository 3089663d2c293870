"""Builds that end within seconds, and so rest on the log in place of a flush.

A rate limit or any other job would flush the store. So these run flat out, on the only collection.
"""

import time

from harness import wait_until
from operators import INDEXES, UNLIMITED, Operator
from workers import PATIENCE
from writers import DATABASE

KINDS = ("plain", "multikey", "unique")
ENDINGS = ({}, {"edits": 1}, {"stamp": -1})  # Of a key. None changes an answer.


class ShortBuilds(Operator):
    def step(self):
        draw = self._rng.random()
        if draw < 0.1:
            self._fill_caches()
            self._migrate(wild=False)
        elif draw < 0.4:
            self._build(self._rng.choice(list(INDEXES)), wild=False)
        else:
            self._change_in_turn()

    def _rate(self, seconds):
        return UNLIMITED

    def _fill_caches(self):
        """A migration that runs flat out takes documents from the cache, if most are there."""
        for client in self._watcher.clients.values():
            with self._recorder.request("ask", 5):
                for first in range(0, self._documents, 500):
                    query = {"_id": {"$in": list(range(first, first + 500))}, "absent": 1}
                    client[DATABASE][self.collection].count_documents(query)

    def _change_in_turn(self):
        """Drops or replaces what it has only just built. Every member must end with the last."""
        rng, last = self._rng, {}
        kinds = rng.sample(KINDS, rng.choice([1, 1, 2]))
        for _ in range(rng.randrange(1, 4)):
            indexes = [self._variant(INDEXES[kind]) for kind in kinds]
            if last and rng.random() < 0.5:
                indexes = indexes[:1]
                self._order("createIndexes", indexes=indexes, replace=True)
            else:
                for index in indexes:
                    self._order("dropIndexes", index=index["name"])
                self._order("createIndexes", indexes=indexes)
            last |= {index["name"]: list(index["key"].items()) for index in indexes}
            self._recorder.note("short build")
            time.sleep(rng.choice([0, 0, 0.3, 2]))
        for host in self._recorder.hosts:
            wait_until(lambda h=host: self._lists(h, last), f"{last} on {host}", PATIENCE, 0.3)
            self._validate(host, list(last))

    def _variant(self, index):
        ending = {} if index.get("unique") else self._rng.choice(ENDINGS)
        return index | {"key": index["key"] | ending}

    def _lists(self, host, keys):
        listed = self._watcher.clients[host][DATABASE][self.collection].index_information()
        return all(listed.get(name, {}).get("key") == key for name, key in keys.items())
