"""Release 0.6.0 refuses what an archive with its base holds from after the upgrade."""

import subprocess

from archive_tools import Archive
from harness import BINARY, TIMEOUT, underway, wait_until
from merge_tools import load, midway


def test_it_neither_restores_a_merge_job_nor_serves_a_later_time(make_set, tmp_path, release_0_6_0):
    """KB1640"""

    def old(*args):
        return subprocess.run([release_0_6_0, *args], capture_output=True, timeout=TIMEOUT)

    members = make_set(1, start=False)
    [member] = members.members
    member.binary = release_0_6_0
    db = members.start().client.shop
    load(db)
    with Archive(tmp_path / "archive", members.uri) as archive:
        member.stop()
        member.binary = BINARY
        members.start()
        small = [{"$limit": 1}, {"$merge": "one"}]
        wait_until(lambda: db.c.aggregate(small, comment="runAsJob"), "set version 8")
        upgraded = archive.reach()
        with midway(db, [{"$merge": "t"}]):
            merging = archive.reach()
            member.kill()
    assert len(archive.files("bases")) == 1
    refusal = old("restore", archive.path, "--dir", tmp_path / "old", "--at", merging)
    assert b"newer release" in refusal.stderr

    [restored] = make_set(1, start=False, name="restored").members
    underway("restore", archive.path, "--dir", restored.dir, "--at", upgraded)
    assert b"newer release" in old(*restored.command_line()[1:]).stderr
    assert restored.set.start().client.shop.one.count_documents({}) == 1
