"""What a transaction's replies tell its driver to do next."""

import contextlib
import time

from harness import wait_until
from raw_wire import Raw, message
from replica_tools import reconfigure
from transaction_tools import TRANSIENT, RawTransaction, insert

THREADS = 4
UNSATISFIABLE = 100


def test_a_get_more_whose_transaction_ends_while_it_waits_for_a_thread_is_transient(make_set):
    member, transaction = make_set(1, ["--threads", THREADS]).leader(), RawTransaction()
    admin = member.client.admin
    member.client.test.c.insert_many({"n": 0} for _ in range(5000))
    zero = {"$reduce": {"input": {"$range": [0, 10**6]}, "initialValue": "$n", "in": "$$value"}}
    endless = {"find": "c", "filter": {"$expr": {"$lt": [zero, 0]}}}
    cursor = transaction.start(member, endless | {"batchSize": 0})["cursor"]["id"]

    def send(stack, command, times):
        connections = [stack.enter_context(Raw(member)) for _ in range(times)]
        for connection in connections:
            connection.send(message(command | {"$db": "test"}))
        listing = {"currentOp": 1, f"command.{next(iter(command))}": {"$exists": True}}
        wait_until(lambda: len(admin.command(listing)["inprog"]) == times)
        return connections, admin.command(listing)["inprog"]

    with contextlib.ExitStack() as stack:
        # Each network thread may hold one that is listed and has yet to move to the pool.
        _, blockers = send(stack, endless, 2 * THREADS)
        [waiting], _ = send(stack, {"getMore": cursor, "collection": "c"} | transaction.fields, 1)
        assert transaction.abort(member)["ok"]
        time.sleep(3)  # Cursors are swept each second.
        for blocker in blockers:
            admin.command("killOp", op=blocker["opid"])
        reply = waiting.receive()
    assert reply.get("errorLabels") == [TRANSIENT], reply


def test_a_write_gives_the_time_of_the_snapshot_that_it_saw(make_set):
    """The member's applied position can be older than that snapshot, so it will not do."""
    member, fixed, moved = make_set(1).leader(), RawTransaction(), RawTransaction()
    member.client.test.c.insert_one({"_id": "hot"})
    update = {"update": "c", "updates": [{"q": {"_id": "hot"}, "u": {"$inc": {"n": 1}}}]}
    read = fixed.start(member, {"find": "c"})
    moved.start(member, insert("c", 1))
    other = member.client.test.command(update)
    assert fixed.run(member, insert("c", 2))["operationTime"] == read["operationTime"]
    assert moved.run(member, update)["operationTime"] >= other["operationTime"]


def test_a_commit_that_is_sent_again_to_a_set_that_has_shrunk_is_not_denied(make_set):
    members, done, fresh = make_set(3), RawTransaction(), RawTransaction()
    leader = members.leader()
    commit = {"commitTransaction": 1, "writeConcern": {"w": 3}}
    done.start(leader, insert("c", "done"))
    assert done.run(leader, commit, "admin")["ok"]
    members.followers()[0].kill()
    wait_until(lambda: reconfigure(leader, members.running()), "the removal")
    wait_until(lambda: len(leader.hello()["hosts"]) == 2)

    again = done.run(leader, commit, "admin")
    assert again["ok"] and again["writeConcernError"]["code"] == UNSATISFIABLE, again
    fresh.start(leader, insert("c", "fresh"))
    assert fresh.run(leader, commit, "admin")["code"] == UNSATISFIABLE
    assert members.client.test.c.distinct("_id") == ["done"]
