"""Reading change streams, and writes of every kind for them to report."""

import copy
import itertools
import random

import bson
from pymongo import UpdateOne


def take(stream, count):
    return list(itertools.islice(stream, count))


def take_through(stream, last_id):
    """The events before the one of the document `last_id`."""
    events = []
    while (event := next(stream)).get("documentKey") != {"_id": last_id}:
        events.append(event)
    return events


def parent_of(document, path):
    *parents, name = path.split(".")
    for part in parents:
        document = document[int(part) if isinstance(document, list) else part]
    if not isinstance(document, list):
        return document, name
    document += [None] * (int(name) + 1 - len(document))
    return document, int(name)


def rebuild(document, description):
    for cut in description["truncatedArrays"]:
        parent, name = parent_of(document, cut["field"])
        del parent[name][cut["newSize"] :]
    for path in description["removedFields"]:
        parent, name = parent_of(document, path)
        del parent[name]
    for path, value in description["updatedFields"].items():
        parent, name = parent_of(document, path)
        parent[name] = value


def replay(events):
    """The bytes that the events leave, by collection and _id. Each must fit what came before."""
    documents = {}
    for event in copy.deepcopy(events):
        key, kind = (event["ns"]["coll"], event["documentKey"]["_id"]), event["operationType"]
        assert (key in documents) == (kind != "insert"), event
        if before := event.get("fullDocumentBeforeChange"):
            assert bson.encode(before) == bson.encode(documents[key]), event
        if kind == "delete":
            del documents[key]
        elif kind == "update":
            rebuild(documents[key], event["updateDescription"])
            if after := event.get("fullDocument"):
                assert bson.encode(after) == bson.encode(documents[key]), event
        else:
            documents[key] = event["fullDocument"]
    return {key: bson.encode(document) for key, document in documents.items()}


def contents(db, names):
    return {(name, each["_id"]): bson.encode(each) for name in names for each in db[name].find()}


class RandomWrites:
    """Seeded statements, batches and transactions, on few documents of the collections a and b."""

    def __init__(self, db, seed):
        self.db, self.random = db, random.Random(seed)

    def document(self):
        number = self.random.randrange
        lines = [{"n": number(3)} for _ in range(number(4))]
        return {"n": number(5), "list": [1, 2, 3], "lines": lines, "map": {"0": 1, "x": "y" * 99}}

    def update(self):
        n = self.random.randrange(5)
        return self.random.choice(
            [
                {"$inc": {"n": 1}},
                {"$set": {f"map.{n}": n, f"new.at{n}": {"deep": n}}},
                {"$set": {f"list.{n}": None, "map": {"x": n}}},
                {"$unset": {"n": 1, "list.1": 1}},
                {"$push": {"list": n, "lines": {"$each": [{"n": n}], "$slice": -3}}},
                {"$addToSet": {"list": n}},
                {"$pull": {"list": n}},
                {"$max": {"lines.$[].n": n}},
                {"$rename": {"map.x": "moved"}},
                [{"$set": {"list": {"$slice": [{"$ifNull": ["$list", []]}, 2]}}}],
            ]
        )

    def some(self):
        return {"_id": self.random.randrange(6)}

    def statement(self, session=None):
        collection = self.db[self.random.choice("ab")]
        kind = self.random.randrange(8)
        if kind < 2:
            collection.replace_one(self.some(), self.document(), upsert=True, session=session)
        elif kind == 2:
            collection.delete_one(self.some(), session=session)
        elif kind == 3:
            collection.update_many({}, self.update(), hint="_id_", session=session)
        elif kind == 4:
            updates = [UpdateOne(self.some(), self.update()) for _ in range(6)]
            collection.bulk_write(updates, session=session)
        else:
            collection.find_one_and_update(self.some(), self.update(), session=session)

    def run(self, count):
        for _ in range(count):
            if self.random.randrange(4):
                self.statement()
                continue
            with self.db.client.start_session() as session, session.start_transaction():
                for _ in range(8):
                    self.statement(session)
                if self.random.randrange(5) == 0:
                    session.abort_transaction()
