"""Times that go on following a wrong clock."""

import time

from archive_tools import Archive, instant
from backups.test_archive_times import one_member_with_a_clock
from harness import wait_until
from known_bugs import known_bug
from replica_tools import reconfigure, shift_clock
from replication.test_clocks import DAY, write
from replication.test_placement import place


@known_bug("KB1440", "an archive's latest time goes by the stamps of a clock that was ahead")
def test_an_archive_claims_no_time_that_has_not_come(make_set, tmp_path):
    members, member = one_member_with_a_clock(make_set)
    with Archive(tmp_path / "archive", members.uri) as archive:
        shift_clock(member, 3600)
        wait_until(lambda: write(members.client).time > time.time() + 3000, "the wrong time")
        shift_clock(member, 0)
        write(members.client)
        archive.reach()
    assert archive.status()["latest"] <= instant()


@known_bug("KB748", "cluster times stand still while the majority needs a slow clock")
def test_cluster_times_move_on_beside_a_slow_clock_and_a_dead_member(make_set):
    members = make_set(3)
    right, slow, _ = members.members
    members.wait_until_caught_up()
    members.kill_all()
    shift_clock(slow, -DAY)
    right.start()
    slow.start()
    write(members.client)
    soon = time.time() + 2
    wait_until(lambda: write(members.client).time > soon, "a later second", 6, interval=0.5)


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
