"""A busy pool fails no branch of an asynchronous driver's transaction, whose others would go on."""

import contextlib
import select

import pytest
from driver_tools import connect_as
from harness import wait_until
from raw_wire import Raw, ask, message
from transaction_tools import RawTransaction

LONG_SUM = {"$reduce": {"input": {"$range": [0, 10**5]}, "initialValue": "$_id", "in": "$$value"}}
LONGER_SUM = {"$reduce": {"input": {"$range": [0, 10**4]}, "initialValue": 0, "in": LONG_SUM}}
ENDLESS = {"find": "c", "filter": {"$expr": {"$lt": [LONGER_SUM, 0]}}, "$db": "test"}
READ = {"find": "c", "filter": {"n": 1}}
WRITE = {"update": "c", "updates": [{"q": {"n": 1}, "u": {"$inc": {"n": 1}}}]}


@pytest.mark.parametrize("scan", [READ, WRITE], ids=["read", "write"])
def test_a_branch_waits_for_a_busy_pool(make_set, scan):
    member, transaction = make_set(1).leader(), RawTransaction()
    member.client.test.c.insert_many({"_id": i} for i in range(20_000))
    with connect_as("nodejs", member) as branch, contextlib.ExitStack() as flood:

        def refuses():
            flood.enter_context(Raw(member)).send(message(ENDLESS))
            return ask(member, READ | {"maxTimeMS": 10}).get("code") == 262

        def is_judged():
            listed = ask(member, {"currentOp": 1, "command.comment": "branch"}, "admin")
            return listed["inprog"] or select.select([branch.socket], [], [], 0)[0]

        wait_until(refuses)
        assert branch.command({"find": "c", "limit": 1} | transaction.first_fields)["ok"]
        branch.send(message(scan | transaction.fields | {"comment": "branch", "$db": "test"}))
        wait_until(is_judged)
        flood.close()
        reply = branch.receive()
        assert reply["ok"], reply
    assert transaction.commit(member)["ok"]
