"""The voters lose power while the members without a vote are down."""

from harness import wait_until
from known_bugs import known_bug
from replica_tools import status
from replication.test_placement import place


@known_bug("KB1347", "rebooted voters wait for the members without a vote that --members names")
def test_rebooted_voters_elect_a_leader_by_themselves(make_set):
    members = make_set(5)
    remote = members.followers()[:2]
    voters = [member for member in members.members if member not in remote]
    for member in remote:
        wait_until(lambda m=member: place(members, {m: {"votes": 0, "priority": 0}}))
    members.wait_until_caught_up()
    members.kill_all()
    for member in voters:
        member.clear_mark()
        member.start()
    what = f"a leader ({status(voters[0]).get('note')})"
    wait_until(lambda: any(member.role() == "leader" for member in voters), what, timeout=10)
