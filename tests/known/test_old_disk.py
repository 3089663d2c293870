"""The open bug of a member that returns on an old disk."""

import pymongo
from harness import wait_until
from job_tools import BY_SERIAL, Invoices
from known_bugs import known_bug
from pymongo.errors import PyMongoError


@known_bug("KB171", "a member on an old disk is healthy without the unique index that it had")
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

    holder.kill()
    wait_until(lambda: members.client.shop.other.insert_one({}), "a new leader")
    try:
        with pymongo.timeout(3):
            invoices.collection.insert_one({"serial": "new"})
    except PyMongoError as error:
        raise AssertionError(f"inserts wait for the index: {error}") from error
