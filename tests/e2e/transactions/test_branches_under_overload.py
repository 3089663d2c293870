"""A busy pool fails no branch of an asynchronous driver's transaction, whose others would go on."""

import contextlib
import select

import pytest
from driver_tools import connect_as
from harness import wait_until
from raw_wire import ask, message
from transaction_tools import RawTransaction

LONG_SUM = {"$reduce": {"input": {"$range": [0, 10**5]}, "initialValue": "$_id", "in": "$$value"}}
LONGER_SUM = {"$reduce": {"input": {"$range": [0, 10**4]}, "initialValue": 0, "in": LONG_SUM}}
ENDLESS = {"$expr": {"$lt": [LONGER_SUM, 0]}}


def read(filter_):
    return {"find": "c", "filter": filter_, "$db": "test"}


def write(filter_):
    return {"update": "c", "updates": [{"q": filter_, "u": {"$inc": {"n": 1}}}], "$db": "test"}


@pytest.mark.parametrize("scan", [read, write])
def test_a_branch_waits_for_a_busy_pool(make_set, scan):
    flooder = RawTransaction().fields["lsid"]
    member, transaction = make_set(1).leader(), RawTransaction()
    member.client.test.c.insert_many({"_id": i} for i in range(20_000))
    with connect_as("nodejs", member) as branch, contextlib.ExitStack() as flood:

        def refuses():
            # One client sends it all, since the busiest gets the refusals.
            connection = flood.enter_context(connect_as("nodejs", member))
            connection.send(message(scan(ENDLESS) | {"lsid": flooder}))
            return branch.command(scan({"n": 1}) | {"maxTimeMS": 10}).get("code") == 262

        def is_judged():
            listed = ask(member, {"currentOp": 1, "command.comment": "branch"}, "admin")
            return listed["inprog"] or select.select([branch.socket], [], [], 0)[0]

        def ends_flood():
            ask(member, {"killSessions": [flooder]}, "admin")
            return select.select([branch.socket], [], [], 0)[0]

        wait_until(refuses)
        assert branch.command({"find": "c", "limit": 1} | transaction.first_fields)["ok"]
        branch.send(message(scan({"n": 1}) | transaction.fields | {"comment": "branch"}))
        wait_until(is_judged)
        wait_until(ends_flood)
        reply = branch.receive()
        assert reply["ok"], reply
    assert transaction.commit(member)["ok"]
