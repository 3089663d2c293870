"""Open bugs of a set in which a member still runs release 0.6.0."""

import os
from concurrent.futures import ThreadPoolExecutor

from disks.test_large_writes_on_small_disks import await_measurement
from harness import BINARY, wait_until
from job_tools import make_leader
from known_bugs import known_bug, outcome
from replica_tools import FaultyDisk
from replication.test_placement import place
from security.test_dumped_users import dumped, restore
from upgrades.test_rolling_upgrade import start_older_set, start_with

USERS = 200  # Five times as many are the most that a set takes.


def users_after_a_failover_in_their_restore(members, database):
    leader, user = members.members[0], dumped(database, "any", "secret")
    users = [user | {"_id": f"{database}.u{n}", "user": f"u{n}"} for n in range(USERS)]
    make_leader(members, leader)

    def restored(client):
        return len(client[database].command("usersInfo")["users"])

    with ThreadPoolExecutor(1) as pool:
        pool.submit(restore, leader.client, users, db=database)
        wait_until(lambda: restored(leader.client), "the first user", interval=0.001)
        leader.kill()
    members.start()
    return restored(members.leader().client)


@known_bug("KB1368", "a leader of 0.6.0 logs each restored user as an entry of its own")
def test_a_failover_leaves_all_of_a_restores_users_or_none(make_set, release_0_6_0):
    members = make_set(3, start=False)
    members.members[0].binary = release_0_6_0
    members.start()
    for attempt in range(20):  # A kill can come too late.
        assert users_after_a_failover_in_their_restore(members, f"shop{attempt}") in (0, USERS)


@known_bug("KB1644", "the set version rises while an old member without a vote is away")
def test_an_old_member_without_a_vote_catches_up_after_an_upgrade(make_set, release_0_6_0):
    members = start_older_set(make_set, release_0_6_0, 3)
    *voters, remote = members.members
    wait_until(lambda: place(members, {remote: {"votes": 0, "priority": 0}}))
    for member in voters:
        member.stop()
        start_with(member, BINARY)
    remote.kill()
    shop = members.client.shop
    shop.c.insert_one({})
    wait_until(lambda: shop.c.aggregate([{"$merge": "t"}], comment="runAsJob"), "set version 8")
    remote.start()
    everywhere = members.new_client(w=3, wTimeoutMS=5000).shop.c
    assert outcome(lambda: everywhere.insert_one({}).acknowledged) is True


@known_bug("KB1500", "a full leader takes followers of 0.6.0 to have only 32 MiB of room")
def test_a_full_leader_takes_a_large_write_that_both_followers_have_room_for(
    make_set, release_0_6_0
):
    members = make_set(3, start=False)
    leader, *followers = members.members
    disk = FaultyDisk(leader)
    for follower in followers:
        follower.binary = release_0_6_0
    make_leader(members.start(), leader)
    invoices = leader.client.shop.invoices
    invoices.insert_many({"_id": i} for i in range(400))
    disk.fail("tiny", "")
    await_measurement(leader)
    invoices.insert_one({"_id": "small"})
    change = {"$set": {"logo": os.urandom(100_000)}}
    assert outcome(lambda: invoices.update_many({}, change).modified_count) == 401
