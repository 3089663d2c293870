"""Opening a change stream, waiting on it, and who may."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from bson import Timestamp
from harness import wait_until
from locked_set import make_locked_set
from pymongo.errors import OperationFailure
from stream_tools import take


@pytest.mark.parametrize(
    ("options", "stages", "code"),
    [
        ({"unknown": 1}, [], 40415),
        ({"fullDocument": "yes"}, [], 2),
        ({"fullDocumentBeforeChange": "updateLookup"}, [], 2),
        ({"allChangesForCluster": True}, [], 72),
        ({"resumeAfter": {}, "startAfter": {}}, [], 50865),
        ({"resumeAfter": {}, "startAtOperationTime": Timestamp(1, 1)}, [], 40674),
        ({"resumeAfter": {}}, [], 40647),
        ({"resumeAfter": {"_data": "zz"}}, [], 9),
        ({"resumeAfter": {"_data": ""}}, [], 280),
        ({"resumeAfter": {"_data": "82" + "FE" * 29 + "55"}}, [], 280),
        ({"resumeAfter": {"_data": "82" + "00" * 19 + "01" + "00" * 9 + "55"}}, [], 280),
        ({"startAtOperationTime": 5}, [], 14),
        ({}, [{"$group": {"_id": 1}}], 20),
        ({}, [{"$changeStreamSplitLargeEvent": {}}, {"$match": {}}], 20),
    ],
)
def test_a_malformed_stream_is_refused(db, options, stages, code):
    with pytest.raises(OperationFailure) as failure:
        db.c.aggregate([{"$changeStream": options}, *stages])
    assert failure.value.code == code


def test_only_the_last_stage_must_leave_the_token(db):
    nested = [{"$replaceWith": {"event": "$$ROOT"}}, {"$match": {"event.fullDocument.n": 2}}]
    with db.c.watch([*nested, {"$replaceWith": "$event"}]) as kept, db.c.watch(nested) as broken:
        db.c.insert_many([{"n": 1}, {"n": 2}])
        assert next(kept)["fullDocument"]["n"] == 2
        with pytest.raises(OperationFailure) as failure:
            next(broken)
        assert failure.value.code == 280


def waiting_streams(client):
    operations = client.admin.command("currentOp")["inprog"]
    return [each for each in operations if "getMore" in each.get("command", {})]


def test_more_streams_wait_than_there_are_threads_and_each_gets_its_own_event(make_set):
    members = make_set(1)
    c = members.new_client(maxPoolSize=None).shop.c
    streams = [
        c.watch([{"$match": {"fullDocument.firm": firm}}], max_await_time_ms=600_000)
        for firm in range(60)
    ]
    with ThreadPoolExecutor(60) as pool:
        events = pool.map(next, streams)
        wait_until(lambda: len(waiting_streams(members.client)) == 60)
        for firm in reversed(range(60)):
            c.insert_one({"firm": firm})
        assert [event["fullDocument"]["firm"] for event in events] == list(range(60))


def test_a_killed_wait_closes_its_cursor(make_set):
    client = make_set(1).client
    with client.watch(max_await_time_ms=600_000) as stream, ThreadPoolExecutor() as pool:
        waited = pool.submit(next, stream)
        (operation,) = wait_until(lambda: waiting_streams(client))
        client.admin.command("killOp", op=operation["opid"])
        assert waited.exception().code == 11601
    wait_until(
        lambda: client.admin.command("serverStatus")["metrics"]["cursor"]["open"]["total"] == 0
    )


def test_a_stream_needs_the_right_to_read_for_as_long_as_it_runs(make_set, tmp_path):
    members = make_locked_set(make_set, tmp_path, 1)
    root = members.new_client()
    root.shop.command("createUser", "reader", pwd="secret", roles=["read"])
    reader = members.new_client(username="reader", password="secret", authSource="shop")
    for forbidden in (reader, reader.other, reader.other.c):
        with pytest.raises(OperationFailure) as failure:
            forbidden.watch()
        assert failure.value.code == 13
    with (
        reader.shop.watch(max_await_time_ms=600_000) as stream,
        root.watch(show_expanded_events=True) as everything,
        ThreadPoolExecutor() as pool,
    ):
        waited = pool.submit(next, stream)
        wait_until(lambda: waiting_streams(root))
        root.shop.command("revokeRolesFromUser", "reader", roles=["read"])
        root.shop.c.insert_one({})
        assert waited.exception().code == 13
        assert [event["operationType"] for event in take(everything, 2)] == ["create", "insert"]
