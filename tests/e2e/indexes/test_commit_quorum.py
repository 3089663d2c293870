"""Which members count towards a commitQuorum."""

import os

from harness import wait_until
from pymongo import IndexModel
from refusals import refused
from replica_tools import SHORT_RETENTION, await_log, outrun_retention, status


def test_a_member_that_has_lost_its_disk_counts_only_once_it_has_the_index_again(make_set):
    members = make_set(3, flags=[*SHORT_RETENTION, "--copy-rate-mb", "1"])
    bulk = members.client.shop.bulk
    bulk.insert_many({"b": os.urandom(1 << 16)} for _ in range(64))
    bulk.create_indexes([IndexModel("k")], commitQuorum="votingMembers")
    outrun_retention(members)
    member = members.followers()[0]
    member.kill()
    member.wipe()
    member.start()
    await_log(member, "copying the store of")

    def copied():
        return "installed the store of" in member.log()

    def seen_to_recover():
        [seen] = (m for m in status(members.leader())["members"] if m["name"] == member.address)
        return seen["health"] and seen["stateStr"] != "SECONDARY"

    wait_until(lambda: copied() or seen_to_recover(), "the leader to hear of its return")
    bulk.create_indexes([IndexModel("k")], commitQuorum="votingMembers")
    assert copied()


def test_a_member_that_is_away_does_not_count_since_it_may_have_lost_its_disk(make_set):
    members = make_set(3)
    notes = members.client.shop.notes
    notes.create_indexes([IndexModel("k")], commitQuorum="votingMembers")
    member = members.followers()[0]
    member.kill()
    member.wipe()
    with refused(50):
        notes.create_indexes([IndexModel("k")], commitQuorum="votingMembers", maxTimeMS=1500)
    member.start()
    notes.create_indexes([IndexModel("k")], commitQuorum="votingMembers")
