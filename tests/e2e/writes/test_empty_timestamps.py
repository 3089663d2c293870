"""An empty timestamp at the top of a whole document asks for the server's time, as in MongoDB."""

import time

from bson import Timestamp

EMPTY = Timestamp(0, 0)


def test_inserts_and_replacements_get_growing_timestamps(db):
    began = int(time.time())
    sent = {"a": EMPTY, "b": EMPTY, "nested": {"a": EMPTY}}
    db.c.insert_many([{"_id": 1}, {"_id": 2}, {"_id": 0} | sent])
    db.c.replace_one({"_id": 1}, sent)
    returned = db.c.find_one_and_replace({"_id": 2}, sent, return_document=True)
    db.c.replace_one({"_id": 3}, sent, upsert=True)
    with db.client.start_session() as session:
        session.with_transaction(lambda s: db.c.insert_one({"_id": EMPTY} | sent, session=s))
    stored = list(db.c.find(sort=["_id"]))
    assert [document["_id"] for document in stored] == [0, 1, 2, 3, EMPTY]
    assert returned == stored[2]
    assert all(document["nested"] == {"a": EMPTY} for document in stored)
    times = [document[field] for document in stored for field in "ab"]
    assert times[0].time >= began and times == sorted(set(times))


def test_operators_pipelines_and_the_bypass_keep_them(db):
    db.c.update_one({"_id": 0}, {"$set": {"a": EMPTY}}, upsert=True)
    db.c.update_one({"_id": 1}, [{"$replaceWith": {"a": EMPTY}}], upsert=True)
    db.command("insert", "c", documents=[{"a": EMPTY}], bypassEmptyTsReplacement=True)
    replacement = {"q": {"_id": 2}, "u": {"a": EMPTY}, "upsert": True}
    db.command("update", "c", updates=[replacement], bypassEmptyTsReplacement=True)
    db.c.update_many({}, {"$set": {"b": 1}})
    assert db.c.count_documents({"a": EMPTY}) == 4
