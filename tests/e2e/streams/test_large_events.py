"""Events that must be split."""

import pytest
from harness import wait_until
from pymongo.errors import OperationFailure

SPLIT = [{"$changeStreamSplitLargeEvent": {}}]
BODY = "x" * (9 << 20)


def fragments_of_an_update(db, pipeline, count, **options):
    with db.c.watch(pipeline, "updateLookup", **options) as stream:
        db.c.update_one({}, {"$set": {"body": BODY}})
        fragments = [stream.next() for _ in range(count)]
    assert fragments[-1]["splitEvent"] == {"fragment": count, "of": count}
    return fragments


def next_after(db, pipeline, fragment, **options):
    with db.c.watch(pipeline, "updateLookup", resume_after=fragment["_id"], **options) as stream:
        return stream.next()


def test_a_resume_gives_the_rest_of_an_event_that_is_no_longer_large(db):
    db.c.insert_one({"_id": 1, "body": ""})
    first, last = fragments_of_an_update(db, SPLIT, 2)
    db.c.delete_one({})
    assert next_after(db, SPLIT, first) == last
    assert next_after(db, SPLIT, last)["operationType"] == "delete"


def test_a_resume_gives_the_rest_of_an_event_that_now_splits_elsewhere(db):
    db.create_collection("c", changeStreamPreAndPostImages={"enabled": True})
    db.c.insert_one({"_id": 1, "body": BODY.upper()})
    before = {"full_document_before_change": "required"}
    first, second, last = fragments_of_an_update(db, SPLIT, 3, **before)
    db.c.delete_one({})
    assert next_after(db, SPLIT, first, **before) == second
    assert next_after(db, SPLIT, second, **before) == last


def test_a_resume_within_an_event_that_the_filter_now_rejects_fails(db):
    db.c.insert_one({"_id": 1, "state": "open"})
    pipeline = [{"$match": {"fullDocument.state": "open"}}, *SPLIT]
    first, _ = fragments_of_an_update(db, pipeline, 2)
    db.c.update_one({}, {"$set": {"state": "closed"}})
    db.c.insert_one({"_id": 2, "state": "open"})
    with pytest.raises(OperationFailure) as failure:
        next_after(db, pipeline, first)
    assert failure.value.code == 280


def test_an_older_member_resumes_within_an_event(make_set, older):
    members = make_set(2, start=False)
    new, old = members.members
    old.binary = older
    db = members.start().client.shop
    db.c.insert_one({"_id": 1, "body": ""})
    with wait_until(lambda: new.client.shop.c.watch(SPLIT, "updateLookup")) as stream:
        db.c.update_one({}, {"$set": {"body": BODY}})
        first = stream.next()
    members.wait_until_caught_up()
    assert next_after(old.client.shop, SPLIT, first)["splitEvent"] == {"fragment": 2, "of": 2}


def test_an_update_of_very_many_fields_reaches_a_stream(db):
    names = [str(number) for number in range(350_000)]
    db.c.insert_one({"by": dict.fromkeys(names, 0)})
    with db.c.watch(SPLIT, show_expanded_events=True) as stream:
        db.c.update_one({}, {"$set": {f"by.{name}": 1 for name in names}})
        event = stream.next()
    assert event["operationType"] == "update"
    assert event["updateDescription"]["updatedFields"]["by"] == dict.fromkeys(names, 1)
