"""The open bug of a member that returns on an old disk."""

import contextlib

import pymongo
from harness import wait_until
from job_tools import BY_SERIAL, Invoices
from known_bugs import known_bug
from pymongo.errors import PyMongoError


@contextlib.contextmanager
def return_on_old_disk(members):
    """A holder of a unique index is away for the block. Then the other holder dies."""
    invoices = Invoices(members)
    members.wait_until_caught_up()
    restored, late = members.followers()
    restored.stop()
    old = restored.copy_dir()
    members.start()
    invoices.commit_without(late, BY_SERIAL)
    (holder,) = (member for member in members.members if member not in (restored, late))
    members.wait_until_caught_up()
    restored.stop()
    yield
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


@known_bug("KB171", "under a restarted leader, a member on an old disk is healthy without an index")
def test_a_majority_of_healthy_members_has_a_unique_index_after_the_leader_restarted(make_set):
    members = make_set(3)
    with return_on_old_disk(members):
        for member in members.running():  # Whoever leads next has restarted.
            member.stop()


@known_bug("KB420", "a member on an old disk is not sent for a copy if it missed a newer index")
def test_a_majority_of_healthy_members_has_a_unique_index_after_another_took_effect(make_set):
    members = make_set(3)
    shop = members.client.shop
    shop.notes.create_index("k")
    with return_on_old_disk(members):
        prepared = {"name": "k_1", "prepareUnique": True}
        wait_until(lambda: shop.command("collMod", "notes", index=prepared))
