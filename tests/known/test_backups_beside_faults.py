"""Backups, archives and restores that one faulty disk or unfinished request spoils."""

import os
import shutil
import statistics
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from archive_tools import Archive
from harness import underway, wait_until
from known_bugs import known_bug
from own_disk import own_disk
from replica_tools import FaultyDisk, unfinished_output


def set_with_faulty_disks(make_set):
    members = make_set(3, start=False)
    disks = {member: FaultyDisk(member) for member in members.members}
    members.start().client.shop.notes.insert_one({})
    members.wait_until_caught_up()
    return members, disks


@known_bug("KB1331", "a backup waits without end for a member whose disk hangs")
def test_a_backup_leaves_a_member_whose_disk_hangs(make_set, tmp_path):
    members, disks = set_with_faulty_disks(make_set)
    wait_until(lambda: not any(any(m.dir.glob("outgoing/*")) for m in disks), "no other copy")
    for disk in disks.values():  # This holds the backup, whichever member it chooses.
        disk.fail("hang", "outgoing")
    with ThreadPoolExecutor() as pool:
        backup = pool.submit(underway, "backup", tmp_path / "saved", "--uri", members.uri)
        try:
            source, *_ = wait_until(lambda: [m for m in disks if any(m.dir.glob("outgoing/*"))])
            for member in set(disks) - {source}:
                disks.pop(member).heal()
            disks[source].fail("hang", "")
            wait_until(lambda: source.role() is None, "the member to notice its disk")
            wait_until(backup.done, "the backup to end", timeout=10)
        finally:
            for disk in disks.values():
                disk.heal()
    backup.result()


@known_bug("KB1335", "a backup tries no other member after one had no space for it")
def test_a_backup_finds_the_member_that_has_space(make_set, tmp_path):
    members, disks = set_with_faulty_disks(make_set)
    for member, disk in disks.items():
        for other in set(disks.values()) - {disk}:
            other.fail("full", "outgoing")
        disk.rule.unlink(missing_ok=True)
        underway("backup", tmp_path / f"saved{member.index}", "--uri", members.uri)


@known_bug("KB1336", "a restore does not pass over a base that it cannot read")
def test_a_restore_takes_an_older_base_for_an_unreadable_one(make_set, tmp_path):
    members = make_set(1)
    with Archive(tmp_path / "archive", members.uri) as archive:
        first = set(archive.files("files"))
        members.client.shop.scans.insert_one({"scan": os.urandom(500_000)})
        archive.reach()
    archive.flags = ["--base-hours", str(1 / 3600)]
    with archive:
        wait_until(lambda: len(archive.files("bases")) > 1, "a later base")
        at = archive.reach()
    for table in set(archive.files("files")) - first:
        table.chmod(0o1600)
    library, source = tmp_path / "unreadable.so", Path(__file__).with_name("unreadable_files.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    restored = make_set(1, start=False, name="restored")
    [member] = restored.members
    env = {"LD_PRELOAD": str(library)}
    underway("restore", archive.path, "--dir", member.dir, "--at", at, env=env)
    assert restored.start().client.shop.scans.count_documents({}) == 1


@known_bug("KB1337", "a restored set takes an unfinished $out for one of its own term")
def test_a_restored_set_drops_an_unfinished_output(make_set, tmp_path):
    members = make_set(1)
    for term in range(1, 6):  # Whichever the restored set begins with.
        unfinished_output(members.client.shop, term)
    unfinished_output(members.client.zoo, 0)  # The last that a leader drops.
    underway("backup", tmp_path / "saved", "--uri", members.uri)
    restored = make_set(1, start=False, name="restored")
    underway("restore", tmp_path / "saved", "--dir", restored.members[0].dir)
    client = restored.start().client
    wait_until(lambda: not client.zoo.list_collection_names(), "the leader's clean-up")
    assert client.shop.list_collection_names() == []


@known_bug("KB1429", "the remains of a base that does not fit leave no room for the log")
def test_a_failed_base_frees_the_archivers_disk(make_set, tmp_path):
    members = make_set(1)
    members.client.shop.scans.insert_many({"scan": os.urandom(100_000)} for _ in range(120))
    [machine] = make_set(1, start=False).members
    with own_disk(machine, 8):
        archive = Archive(machine.dir / "archive", members.uri)
        archive.log_path = tmp_path / "archive.log"
        archive.start()
        try:
            wait_until(lambda: "No space left" in archive.log(), "the base to fail")
            free = []
            for _ in range(50):  # Each new try may fill the disk for a moment.
                free.append(shutil.disk_usage(machine.dir).free)
                time.sleep(0.1)
        finally:
            archive.kill()
    assert statistics.median(free) > 1 << 20
