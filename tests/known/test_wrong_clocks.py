"""Times that go on following a wrong clock."""

import time

from harness import wait_until
from known_bugs import known_bug
from replica_tools import reconfigure, shift_clock
from replication.test_clocks import DAY, write
from replication.test_placement import place


def force_a_remote_site_with_one_fast_clock(members):
    _, *remote = members.members
    fast, *right = remote
    for member in remote:
        wait_until(lambda m=member: place(members, {m: {"votes": 0, "priority": 0}}))
    write(members.client)
    members.wait_until_caught_up()
    members.kill_together(right)
    write(members.client)  # The longest log wins the force.
    members.wait_until_caught_up()
    members.kill_all()
    shift_clock(fast, DAY)
    for member in remote:
        member.start()
    wait_until(lambda: reconfigure(fast, remote, force=True), "the force")
    return members.renew_client()


@known_bug("KB1329", "a forced remote site takes the time of its one fast clock")
def test_a_forced_remote_site_follows_the_majority_of_its_clocks(make_set):
    for _ in range(3):  # So that no lucky election passes for a fix.
        stamp = write(force_a_remote_site_with_one_fast_clock(make_set(4)))
        assert stamp.time < time.time() + 60
