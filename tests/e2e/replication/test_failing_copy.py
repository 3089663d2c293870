"""A new member's disk has no room for the copy that it needs."""

from harness import underway
from replica_tools import SHORT_RETENTION, FaultyDisk, await_note, outrun_retention


def test_member_add_ends_and_status_says_why(make_set):
    members = make_set(3, flags=SHORT_RETENTION)
    outrun_retention(members)
    joiner = members.followers()[0]
    underway("member", "remove", joiner.address, "--uri", members.uri)
    joiner.kill()
    joiner.wipe()
    disk = FaultyDisk(joiner)
    disk.fail("full", "incoming")
    joiner.start()

    result = underway("member", "add", joiner.address, "--uri", members.uri, check=False)
    assert result.returncode == 1
    assert f"{joiner.address} keeps failing to copy" in result.stderr
    await_note(joiner, "No space left")

    disk.heal()
    underway("member", "add", joiner.address, "--uri", members.uri)
