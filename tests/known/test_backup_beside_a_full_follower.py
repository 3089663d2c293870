"""A backup chooses a follower whose disk has just filled."""

import subprocess

from backups.test_faulty_sources import set_with_faulty_disks
from harness import underway
from known_bugs import known_bug


@known_bug("KB1855", "the follower's checkpoint waits for room, and the backup with it")
def test_a_backup_passes_over_a_follower_that_cannot_flush(make_set, tmp_path):
    members, disks = set_with_faulty_disks(make_set)
    for member in members.followers():
        disks[member].fail("full", "store")
    try:
        for attempt in range(3):
            members.client.shop.notes.insert_one({})
            underway("backup", tmp_path / f"saved{attempt}", "--uri", members.uri, timeout=30)
    except subprocess.TimeoutExpired as hung:
        raise AssertionError("the backup did not end") from hung
    finally:
        for member in members.running():
            member.kill()
