"""A member that returns on a disk older than a unique index."""

import pymongo
import pytest
from harness import wait_until
from job_tools import BY_SERIAL, Invoices
from pymongo.errors import DuplicateKeyError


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
    assert "by_serial" in wait_until(invoices.on(restored).index_information)

    holder.kill()
    wait_until(lambda: members.leader() is restored, "a leader that has the index")
    wait_until(lambda: members.client.shop.other.insert_one({}), "a write")
    with pymongo.timeout(3):
        invoices.collection.insert_one({"serial": "new"})
    with pytest.raises(DuplicateKeyError):
        invoices.collection.insert_one({"serial": "new"})
