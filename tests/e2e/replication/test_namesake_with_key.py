"""A set of the same name, with its own key file, runs at a dead member's address."""

import time

from driver_tools import connect_as
from harness import wait_until
from locked_set import key_flags


def test_drivers_are_not_sent_there_until_the_member_is_back(make_set, tmp_path):
    ours = make_set(3, key_flags(tmp_path / "ours"))
    theirs = make_set(1, key_flags(tmp_path / "theirs"), start=False)
    lost, heir = ours.followers()[0], theirs.members[0]
    lost.kill()
    lost.clear_mark()
    heir.port, heir.address = lost.port, lost.address
    theirs.start()

    def listed():
        return [lost.address in member.hello()["hosts"] for member in ours.running()]

    wait_until(lambda: not any(listed()), "drivers to be told")
    heir.kill()
    lost.clear_mark()
    assert not any(listed())
    lost.start()
    wait_until(lambda: all(listed()), "the member to be back")


def test_a_new_process_gives_the_old_set_time_to_notice_before_it_greets_node(make_set):
    [heir] = make_set(1, start=False).members
    began = time.monotonic()
    heir.start()
    with connect_as("nodejs", heir):
        assert time.monotonic() - began >= 2
