"""Waves of inserts that nobody retries. A leader that stalls refuses some for overload."""

import time
from concurrent.futures import wait

from connections import Pipes
from sheet_rules import changed_nothing
from writers import DATABASE

CONNECTIONS = 3
WAVE = 1200  # More than a leader takes on without question.
TRICKLE_SECONDS = 2  # Further inserts follow while the wave is unanswered.


class Flood:
    def __init__(self, recorder, client):
        self._recorder, self._client = recorder, client
        self._pipes = [Pipes(recorder.hosts, multiplex=True) for _ in range(CONNECTIONS)]
        self._next_id = 0

    def step(self):
        first, leader = self._next_id, self._client.primary
        if leader is None:
            return
        try:
            replies = self._send_wave("{}:{}".format(*leader))
        except OSError:
            return
        taken = [id_ for id_, reply in replies.items() if reply.get("n") == 1]
        refused = [id_ for id_, reply in replies.items() if changed_nothing(reply)]
        overloads = sum(reply.get("overloaded", False) for reply in replies.values())
        collection = self._client[DATABASE].flood
        with self._recorder.request("flood", 10, overloads=overloads) as event:
            found = set(collection.distinct("_id", {"_id": {"$gte": first}}))
            event["lost"] = [id_ for id_ in taken if id_ not in found]
            event["stored though refused"] = [id_ for id_ in refused if id_ in found]
            event["taken"] = len(taken)
        with self._recorder.request("ask", 10):  # It may run late, so it spares later waves.
            collection.delete_many({"_id": {"$lt": self._next_id}})

    def _send_wave(self, host):
        """Returns the replies that came, by `_id`."""
        futures = dict(self._insert(host) for _ in range(WAVE))
        deadline = time.monotonic() + TRICKLE_SECONDS
        while wait(futures.values(), 0.05).not_done and time.monotonic() < deadline:
            futures.update([self._insert(host)])
        answered = {id_: each for id_, each in futures.items() if each.done()}
        return {id_: each.result()[0] for id_, each in answered.items() if not each.exception()}

    def _insert(self, host):
        id_, self._next_id = self._next_id, self._next_id + 1
        command = {"insert": "flood", "documents": [{"_id": id_}], "$db": DATABASE}
        return id_, self._pipes[id_ % CONNECTIONS].send(host, command)
