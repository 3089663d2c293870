"""The open bug of a member that returns on an old disk."""

import contextlib

import pymongo
from harness import wait_until
from job_tools import BY_SERIAL, Invoices
from known_bugs import known_bug
from pymongo.errors import PyMongoError


@known_bug("KB171", "under a restarted leader, a member on an old disk is healthy without an index")
def test_a_majority_of_healthy_members_has_a_unique_index_after_the_leader_restarted(make_set):
    members = make_set(3)
    invoices = Invoices(members)
    members.wait_until_caught_up()
    restored, late = members.followers()
    restored.stop()
    old = restored.copy_dir()
    members.start()
    invoices.commit_without(late, BY_SERIAL)
    (holder,) = (member for member in members.members if member not in (restored, late))
    members.wait_until_caught_up()
    for member in members.members:  # Whoever leads next has restarted.
        member.stop()
    restored.clear_mark()
    restored.restore_dir(old)
    members.start()

    members.wait_until_caught_up()
    holder.kill()
    wait_until(lambda: members.client.shop.other.insert_one({}), "a new leader")
    acknowledged = False
    with contextlib.suppress(PyMongoError), pymongo.timeout(3):
        acknowledged = invoices.collection.insert_one({"serial": "new"}).acknowledged
    assert acknowledged, "inserts wait for the index"
