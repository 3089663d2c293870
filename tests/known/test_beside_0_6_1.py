"""Open bugs of a set in which a member still runs release 0.6.1."""

from harness import BINARY, wait_until
from known_bugs import known_bug, outcome
from replication.test_placement import place
from upgrades.test_rolling_upgrade import set_version, start_older_set, start_with


@known_bug("KB1644", "the set version rises while an old member without a vote is away")
def test_an_old_member_without_a_vote_catches_up_after_an_upgrade(make_set, older):
    members = start_older_set(make_set, older, 3)
    *voters, remote = members.members
    wait_until(lambda: place(members, {remote: {"votes": 0, "priority": 0}}))
    for member in voters:
        member.stop()
        start_with(member, BINARY)
    remote.kill()
    wait_until(lambda: set_version(members) == 9, "the set version to rise")
    remote.start()
    everywhere = members.new_client(w=3, wTimeoutMS=5000).shop.c
    assert outcome(lambda: everywhere.insert_one({}).acknowledged) is True
