"""Two documents with one serial, which a unique build must find wherever they lie."""

import itertools

from readers import UNREAD_FIRM, UNREAD_ID, UNREAD_SERIAL
from writers import spread

LAST = "zzz"  # Of all serials.


class Twins:
    """Their keys fall at random among the invoices' own, but where no filter looks."""

    def __init__(self, sender, rng, collection, documents):
        self._sender, self._rng, self._collection = sender, rng, collection
        self._documents = documents
        self._ids, self._numbers = [], itertools.count()
        self.serial = LAST if rng.random() < 0.2 else self._among(UNREAD_SERIAL, 4 * documents)

    def _among(self, low, high):
        return self._rng.randrange(low, max(high, low + 1)) + 0.5

    def add(self):
        """By an insert or an update. Returns whether the set accepted the serial."""
        id_ = self._among(UNREAD_ID, self._documents) + next(self._numbers) / 16
        self._ids.append(id_)
        firm = self._among(UNREAD_FIRM, spread(self._documents))
        direct = self._rng.random() < 0.5
        twin = {"_id": id_, "firm": firm, "serial": self.serial if direct else f"twin {id_}"}
        reply = self._sender.send({"insert": self._collection, "documents": [twin]})
        if not direct:
            updates = [{"q": {"_id": id_}, "u": {"$set": {"serial": self.serial}}}]
            reply = self._sender.send({"update": self._collection, "updates": updates})
        return reply["n"] == 1

    def fill(self):
        """Returns whether the second was accepted."""
        if not self._ids:
            assert self.add(), f"the free serial {self.serial} was refused"
        return self.add()

    def remove(self, keep=0):
        while len(self._ids) > keep:
            id_ = self._ids.pop(self._rng.randrange(len(self._ids)))
            deletes = [{"q": {"_id": id_}, "limit": 1}]
            self._sender.send({"delete": self._collection, "deletes": deletes})
