"""Open bugs of consensus and failover."""

import contextlib
import time

import pymongo
from harness import wait_until
from known_bugs import known_bug
from pymongo.errors import PyMongoError
from replica_tools import reconfigure


@known_bug("KB2", "members that a forced set left out take writes as the old set")
def test_members_that_were_left_out_acknowledge_nothing(make_set):
    members = make_set(3)
    survivor = members.followers()[0]
    left_out = [member for member in members.members if member is not survivor]
    for member in left_out:
        member.kill()
    wait_until(lambda: reconfigure(survivor, [survivor], force=True), "the force")
    survivor.kill()
    for member in left_out:
        member.start()
    acknowledged = False
    with contextlib.suppress(PyMongoError), pymongo.timeout(60):
        acknowledged = members.new_client().shop.invoices.insert_one({}).acknowledged
    assert not acknowledged


@known_bug(
    "KB10", "with default options, a write that was sent to a frozen leader waits 20 to 30 s"
)
def test_a_write_to_a_frozen_leader_moves_on_within_five_seconds(make_set):
    members = make_set(3)
    invoices = members.new_client(heartbeatFrequencyMS=10_000).shop.invoices
    invoices.insert_one({})
    leader = members.leader()
    leader.pause()
    began = time.monotonic()
    with contextlib.suppress(PyMongoError), pymongo.timeout(6):
        invoices.insert_one({})
    waited = time.monotonic() - began
    leader.resume()
    assert waited < 5
