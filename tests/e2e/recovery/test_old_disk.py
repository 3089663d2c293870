"""A member that returns on a disk older than a unique index."""

import pymongo
import pytest
from harness import wait_until
from job_tools import BY_SERIAL, Invoices, make_leader
from pymongo.errors import DuplicateKeyError


@pytest.mark.timed
def test_inserts_go_on_after_one_crash_in_a_set_whose_members_are_all_healthy(make_set):
    members = make_set(3)
    invoices = Invoices(members)
    members.wait_until_caught_up()
    restored, late = members.followers()
    restored.stop()
    old = restored.copy_dir()
    members.start()
    invoices.commit_without(late, BY_SERIAL)
    (holder,) = (member for member in members.members if member not in (restored, late))
    restored.stop()
    restored.clear_mark()
    restored.restore_dir(old)
    members.start()
    assert "by_serial" in wait_until(lambda: [invoices.index_names(restored)])[0]

    holder.kill()
    wait_until(lambda: members.leader() is restored, "a leader that has the index")
    wait_until(lambda: members.client.shop.other.insert_one({}), "a write")
    with pymongo.timeout(3):
        invoices.collection.insert_one({"serial": "new"})
    with pytest.raises(DuplicateKeyError):
        invoices.collection.insert_one({"serial": "new"})


@pytest.mark.parametrize("case", ["leader restarts", "another index"])
@pytest.mark.timed
def test_a_majority_of_the_members_that_have_caught_up_has_the_index(make_set, case):
    """The leader cannot tell from the returning member's log that it has lost the index."""
    members = make_set(3)
    shop = members.client.shop
    shop.notes.create_index("k")
    invoices = Invoices(members)
    members.wait_until_caught_up()
    restored, late = members.followers()
    (holder,) = (member for member in members.members if member not in (restored, late))

    def has_index(member):
        return "by_serial" in wait_until(lambda: [invoices.index_names(member)])[0]

    restored.stop()
    old = restored.copy_dir()
    members.start()
    invoices.commit_without(late, BY_SERIAL)
    members.wait_until_caught_up()
    restored.stop()
    if case == "leader restarts":
        for member in members.running():  # Whoever leads next has restarted.
            member.stop()
    else:
        prepared = {"name": "k_1", "prepareUnique": True}
        wait_until(lambda: shop.command("collMod", "notes", index=prepared))
    restored.clear_mark()
    restored.restore_dir(old)
    members.start()

    members.wait_until_caught_up()
    assert has_index(restored) or has_index(late)
    holder.kill()
    wait_until(lambda: has_index(members.leader()), "a leader that has the index")
    wait_until(lambda: shop.other.insert_one({}), "a write")
    with pymongo.timeout(3):
        invoices.collection.insert_one({"serial": "new"})
    with pytest.raises(DuplicateKeyError):
        invoices.collection.insert_one({"serial": "new"})


def test_a_majority_of_healthy_members_has_a_unique_index_after_a_late_one_was_paused(make_set):
    members = make_set(5)
    invoices = Invoices(members, count=4000)
    members.wait_until_caught_up()
    first = members.leader()
    second, restored, late, paused = members.followers()
    restored.stop()
    old = restored.copy_dir()
    members.start()
    paused.kill()
    invoices.commit_without(late, BY_SERIAL)
    members.wait_until_healthy()

    paused.pause()
    restored.stop()
    make_leader(members, second if members.leader() is first else first)
    restored.clear_mark()
    restored.restore_dir(old)
    restored.start()
    members.wait_until_caught_up()
    paused.resume()
    members.wait_until_healthy()
    assert sum("by_serial" in invoices.index_names(member) for member in members.members) >= 3
