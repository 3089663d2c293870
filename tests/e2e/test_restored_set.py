"""A set that is restored at the addresses of the one that it replaces."""

import time

import pymongo
from harness import underway


def test_a_running_driver_accepts_the_leader_of_a_restored_set(make_set, tmp_path):
    replica_set = make_set(1)
    (member,) = replica_set.members
    invoices = replica_set.new_client().shop.invoices
    invoices.insert_one({"_id": "kept"})
    underway("backup", tmp_path / "backup", "--uri", replica_set.uri)
    member.restart()  # The next term.
    invoices.insert_one({"_id": "later"})

    member.kill()
    member.wipe()
    underway("restore", tmp_path / "backup", "--dir", member.dir)
    time.sleep(1)  # Foundings are told apart by the second.
    replica_set.start()
    with pymongo.timeout(30):
        invoices.insert_one({"_id": "new"})
    assert invoices.distinct("_id") == ["kept", "new"]
