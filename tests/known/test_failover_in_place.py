"""The leader dies while another member migrates in place."""

import contextlib
import time

import pymongo
from harness import wait_until
from job_tools import Invoices
from known_bugs import known_bug
from migrations.test_migration_in_place import FREE_BYTES, set_free_bytes
from pymongo.errors import PyMongoError
from replica_tools import SHORT_RETENTION, outrun_retention, reconfigure


def begin_a_turn(members):
    """Returns the collection, the leader, and the follower that still has a whole copy."""
    invoices = Invoices(members, count=3000)
    set_free_bytes(members, FREE_BYTES)
    job = invoices.migrate(2, rate=5)
    [aside] = wait_until(lambda: [m for m in members.members if job.on(m).get("docsDone")])
    leader = members.leader()
    [whole] = set(members.members) - {aside, leader}
    return invoices.collection, leader, whole


def takes_a_write(collection):
    until = time.monotonic() + 10
    while time.monotonic() < until:
        with contextlib.suppress(PyMongoError), pymongo.timeout(2):
            return collection.insert_one({}).acknowledged
    return False


@known_bug("KB825", "the only member left that may lead cannot serve the collection")
def test_writes_go_on_beside_a_member_with_priority_0(make_set):
    members = make_set(3)
    collection, leader, whole = begin_a_turn(members)
    wait_until(lambda: reconfigure(members, members.members, {whole: {"priority": 0}}))
    members.new_client(w=3).shop.notes.insert_one({})
    leader.kill()
    assert takes_a_write(collection)


@known_bug("KB827", "a member that needs a copy gets none from one that migrates in place")
def test_writes_go_on_beside_a_member_that_needs_a_copy(make_set):
    members = make_set(3, flags=SHORT_RETENTION)
    collection, leader, whole = begin_a_turn(members)
    whole.kill()
    outrun_retention(members)
    leader.kill()
    whole.start(wait=False)
    assert takes_a_write(collection)
