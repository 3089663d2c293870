"""The reads of the workload. `leader` marks one that must see every earlier acknowledged write."""

import time

from direct import AtAnyMember
from pymongo import ReadPreference
from pymongo.read_concern import ReadConcern
from writers import BOOKS, DATABASE

EVERY_INVOICE = {"book": {"$lt": BOOKS}}
UNREAD_FIRM, UNREAD_ID, UNREAD_SERIAL = 10, 20, 320  # From here on, only with EVERY_INVOICE.
BY_FIRM = [{"firm": firm} for firm in range(6)] + [
    {"firm": {"$in": [6, 7, 8]}, "total": {"$lt": 400}},
    {"firm": {"$gt": 2, "$lte": UNREAD_FIRM - 1}, "total": {"$gte": 850}},
]
BY_TAG = [{"tags": tag} for tag in range(4)] + [
    {"tags": {"$in": [4, 5]}, "total": {"$lt": 500}},
    {"tags": {"$gt": 15, "$lt": 2}},  # Two different elements must meet the two bounds.
]
BY_SERIAL = [{"serial": {"$gte": low, "$lt": low + 80}} for low in range(0, UNREAD_SERIAL, 80)]
FILTERS = {"by_firm": BY_FIRM, "by_tag": BY_TAG, "by_serial": BY_SERIAL}
WHOLE = {
    index: {field: {"$gte": 0}} | EVERY_INVOICE
    for index, field in (("by_firm", "firm"), ("by_tag", "tags"), ("by_serial", "serial"))
}
HOT = {"_id": {"$lt": UNREAD_ID}}
OTHERS = [{"ticket": {"$gte": 0}}, HOT, {"_id": 0}, {"_id": 1}]
TOTALS = {"$group": {"_id": "$book", "count": {"$sum": 1}, "total": {"$sum": "$total"}}}


class Reader:
    """One session. Unless it is given a driver's session, that is the client's implicit one."""

    def __init__(self, recorder, rng, collections, lists, name, linearizable=False):
        self._concern = ReadConcern("linearizable" if linearizable else None)
        self._recorder, self._rng = recorder, rng
        self._collections, self._lists = collections, lists
        self.name = name
        self._times = None

    def step(self, client, preference, session=None):
        rng = self._rng
        if rng.random() < 0.2:
            return self.read_list(client, preference, session)
        index = rng.choice([*FILTERS, None])
        query = rng.choice(FILTERS.get(index, OTHERS))
        form = rng.choices(["find", "sorted", "paged", "totals"], [10, 3, 1, 5])[0]
        if form == "totals" and rng.random() < 0.1:
            query = EVERY_INVOICE
        hint = index if rng.random() < 0.3 else None
        self.read(client, preference, rng.choice(self._collections), query, form, hint, session)

    def step_at_any(self, clients):
        self.step(self._rng.choice(clients), ReadPreference.NEAREST)

    def hop(self, clients):
        """Carries an explicit session to any member, even one that a driver would avoid."""
        client = self._rng.choice(clients)
        with client.start_session() as session:
            if self._times:
                session.advance_cluster_time(self._times[0])
                session.advance_operation_time(self._times[1])
            self.step(client, ReadPreference.NEAREST, session)
            if session.cluster_time and session.operation_time:
                self._times = (session.cluster_time, session.operation_time)

    def _request(self, type_, preference, timeout, **labels):
        leader = preference in (ReadPreference.PRIMARY, ReadPreference.PRIMARY_PREFERRED)
        leader |= self._concern.level == "linearizable"
        return self._recorder.request(type_, timeout, session=self.name, leader=leader, **labels)

    def _collection(self, client, name, preference):
        options = {"read_preference": preference, "read_concern": self._concern}
        collection = client[DATABASE].get_collection(name, **options)
        direct = client.options.direct_connection and preference == ReadPreference.NEAREST
        return AtAnyMember(collection) if direct else collection

    def read_list(self, client, preference, session=None):
        name, id_ = self._lists.current()
        collection = self._collection(client, name, preference)
        with self._request("read list", preference, 1, list=id_) as event:
            found = list(collection.find({"_id": id_}, session=session))
            event["tokens"] = found[0]["tokens"] if found else []

    def read(self, client, preference, name, query, form, hint=None, session=None, timeout=1):
        collection = self._collection(client, name, preference)
        options = {"session": session} | ({"hint": hint} if hint else {})
        labels = {"collection": name, "filter": query, "form": form, "hint": hint}
        with self._request("read", preference, timeout, **labels) as event:
            if form == "totals":
                cursor = collection.aggregate([{"$match": query}, TOTALS], **options)
            elif form == "sorted":
                cursor = collection.find(query, sort=[("total", -1)], **options)
            else:
                cursor = collection.find(query, batch_size=8 * (form == "paged"), **options)
            answer = []
            for document in cursor:
                answer.append(document)
                if form == "paged" and len(answer) % 8 == 0:
                    time.sleep(0.03)
            event["answer"] = answer
        return "error" not in event
