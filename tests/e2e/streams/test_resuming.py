"""A stream goes on from any token, on any member, or says that it cannot."""

import time

import pytest
from bson import Timestamp
from harness import underway, wait_until
from pymongo.errors import OperationFailure
from replica_tools import reconfigure
from stream_tools import RandomWrites, take, take_through


def ids(events):
    return [event["documentKey"]["_id"] for event in events]


def refusal_of(target, **options):
    with pytest.raises(OperationFailure) as failure:
        target.watch(**options)
    return failure.value


def test_every_token_and_time_gives_exactly_the_rest_on_every_member(shared_set, db):
    with db.watch() as stream:
        first_token = stream.resume_token
        RandomWrites(db, 4).run(25)
        db.marks.insert_one({"_id": "end"})
        events = take_through(stream, "end")
    tokens = [first_token] + [event["_id"] for event in events]
    assert any("lsid" in event for event in events)
    for number, token in enumerate(tokens):
        there = shared_set.members[number % 3].client[db.name]
        with there.watch(resume_after=token, batch_size=1 + number % 9) as stream:
            assert take_through(stream, "end") == events[number:]
    for start in {event["clusterTime"] for event in events}:
        with there.watch(start_at_operation_time=start) as stream:
            assert take_through(stream, "end") == [e for e in events if e["clusterTime"] >= start]


def test_an_empty_batch_has_a_token_that_moves_past_other_writes_and_idle_time(db):
    with db.c.watch([{"$match": {"fullDocument.n": {"$gt": 5}}}], max_await_time_ms=20) as stream:
        db.c.insert_one({"n": 1})
        last = db.command("insert", "other", documents=[{}])["operationTime"]
        later = f"82{last.time + 1:08X}"
        wait_until(lambda: stream.try_next() is None and stream.resume_token["_data"] > later)
    db.c.insert_one({"_id": "next"})
    with db.c.watch(resume_after=stream.resume_token) as resumed:
        assert ids(take(resumed, 1)) == ["next"]


def test_a_stream_may_start_in_the_future(db):
    start = Timestamp(db.command("insert", "c", documents=[{}])["operationTime"].time + 2, 0)
    with db.c.watch(start_at_operation_time=start) as stream:
        token = stream.resume_token
        written = db.command("insert", "c", documents=[{"_id": "early"}])["operationTime"]
        wait_until(lambda: db.command("ping")["operationTime"] > start)
        db.c.insert_one({"_id": "late"})
        for each in (stream, db.c.watch(resume_after=token)):
            assert ids(take(each, 1)) == ["late" if written < start else "early"]


def test_only_start_after_goes_past_an_invalidate(db):
    db.c.insert_one({})
    with db.c.watch() as stream, db.c.watch([{"$match": {"operationType": "insert"}}]) as filtered:
        db.c.drop()
        db.c.insert_one({"_id": "new"})
        drop, invalidate = stream
        assert list(filtered) == []
    assert list(db.c.watch(resume_after=drop["_id"])) == [invalidate]
    assert refusal_of(db.c, resume_after=invalidate["_id"]).code == 260
    with db.c.watch(start_after=invalidate["_id"]) as stream:
        assert ids(take(stream, 1)) == ["new"]


def test_the_driver_resumes_through_a_kill_a_stop_and_a_wiped_member(make_set):
    members = make_set(3)
    c = members.client.shop.c

    def wipe(member):
        member.kill()
        member.wipe()

    # PyMongo waits this long for a cursor's dead member before it resumes.
    with members.new_client(serverSelectionTimeoutMS=5000).watch(batch_size=2) as stream:
        for number, fault in enumerate([lambda m: m.kill(), lambda m: m.stop(), wipe]):
            keys = list(range(10 * number, 10 * number + 10))
            c.insert_many({"_id": key} for key in keys)
            assert ids(take(stream, 3)) == keys[:3]
            fault(members.leader())
            members.leader()
            assert ids(take(stream, 7)) == keys[3:]
            members.start()


def test_a_time_from_before_a_restart_is_found_in_the_log(make_set):
    members = make_set(1)
    db = members.client.shop
    times = []
    for key in range(30):
        times.append(db.command("insert", "c", documents=[{"_id": key}])["operationTime"])
        time.sleep(0.08)
    members.members[0].stop()
    members.start()
    for start in [Timestamp(1, 0), Timestamp(times[15].time, 0), *times[::7]]:
        expected = [key for key, each in enumerate(times) if each >= start]
        with db.c.watch(start_at_operation_time=start) as stream:
            assert ids(take(stream, len(expected))) == expected


def test_a_restored_set_refuses_the_history_that_it_lacks(make_set, tmp_path):
    old = make_set(1)
    with old.client.shop.c.watch() as stream:
        old.client.shop.c.insert_many([{"_id": 1}, {"_id": 2}])
        underway("backup", tmp_path / "backup", "--uri", old.uri)
        old.client.shop.c.insert_one({"_id": "undone"})
        kept, _, undone = take(stream, 3)
    new = make_set(1, start=False)
    underway("restore", tmp_path / "backup", "--dir", new.members[0].dir)
    c = new.start().client.shop.c
    founded = c.database.command("ping")["operationTime"]
    for key in range(10, 30):
        c.insert_one({"_id": key})
    assert refusal_of(c, resume_after=undone["_id"]).code == 280
    for start in ({"resume_after": kept["_id"]}, {"start_at_operation_time": kept["clusterTime"]}):
        lost = refusal_of(c, **start)
        assert lost.code == 286 and lost.has_error_label("NonResumableChangeStreamError")
    with c.watch(start_at_operation_time=founded) as stream:
        assert ids(take(stream, 1)) == [10]


def test_a_forced_set_takes_only_the_tokens_of_what_it_kept(make_set):
    members = make_set(3)
    c = members.client.shop.c
    survivor = members.followers()[0]
    with c.watch() as stream:
        c.insert_one({"_id": "kept"})
        members.wait_until_caught_up()
        survivor.stop()
        c.insert_one({"_id": "lost"})
        kept, lost = take(stream, 2)
    members.kill_all()
    survivor.start()
    wait_until(lambda: reconfigure(survivor, [survivor], force=True), "the force")
    c = survivor.client.shop.c
    for key in range(50):
        wait_until(lambda key=key: c.insert_one({"_id": key}))
    assert refusal_of(c, resume_after=lost["_id"]).code == 280
    with c.watch(resume_after=kept["_id"]) as stream:
        assert ids(take(stream, 50)) == list(range(50))
