"""A member starts on a full disk, on which freeing the reserve makes no room."""

import contextlib
import subprocess

from harness import wait_until
from known_bugs import known_bug
from replica_tools import FaultyDisk


@known_bug("KB13", "a member exits if it cannot write a manifest as it opens its store")
def test_it_waits_for_room(make_set):
    [member] = make_set(1).members
    member.stop()
    FaultyDisk(member).fail("full", "store")
    member.start(wait=False)
    wait_until(lambda: "No space left" in member.log(), "the store to find no room")
    with contextlib.suppress(subprocess.TimeoutExpired):
        member.process.wait(20)
    exit_code = None if member.running else member.wait_for_exit()
    assert exit_code is None
