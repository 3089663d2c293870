"""Backups, archives and restores that one faulty disk must not spoil."""

import os
import shutil
import statistics
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path

import pytest
from archive_tools import Archive, instant
from harness import TIMEOUT, underway, wait_until
from own_disk import own_disk
from replica_tools import SHORT_RETENTION, FaultyDisk, outrun_retention


def set_with_faulty_disks(make_set):
    members = make_set(3, start=False)
    disks = {member: FaultyDisk(member) for member in members.members}
    members.start().client.shop.notes.insert_one({})
    members.wait_until_caught_up()
    return members, disks


@pytest.mark.timed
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


def test_a_backup_finds_the_member_that_has_space(make_set, tmp_path):
    members, disks = set_with_faulty_disks(make_set)
    for member, disk in disks.items():
        for other in set(disks.values()) - {disk}:
            other.fail("full", "outgoing")
        disk.rule.unlink(missing_ok=True)
        underway("backup", tmp_path / f"saved{member.index}", "--uri", members.uri)


def with_unreadable_files(tmp_path):
    """The environment of a tool that cannot read files with the sticky bit."""
    library = tmp_path / "unreadable.so"
    source = Path(__file__).parents[1] / "support" / "unreadable_files.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    unordered = os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"
    return {"LD_PRELOAD": str(library), "ASAN_OPTIONS": unordered}


def test_an_archiver_prunes_nothing_while_a_manifest_is_unreadable(make_set, tmp_path, monkeypatch):
    members = make_set(1)
    flags = ["--base-hours", str(1 / 3600), "--keep-hours", str(6 / 3600)]
    archive = Archive(tmp_path / "archive", members.uri, *flags)
    with monkeypatch.context() as patch:
        for name, value in with_unreadable_files(tmp_path).items():
            patch.setenv(name, value)
        archive.start()
    try:
        oldest, *_ = wait_until(lambda: archive.files("bases"), "the first base")
        oldest.chmod(0o1600)
        wait_until(lambda: "cannot read" in archive.log(), "the failed read")
        wait_until(lambda: archive.log().count("saved a base") > 9, "its time to have passed")
        assert oldest.exists()
    finally:
        archive.kill()


def test_an_oldest_base_whose_manifest_is_damaged_stays_until_its_time(make_set, tmp_path):
    """KB1646"""
    members = make_set(2)
    with Archive(tmp_path / "archive", members.uri, "--base-hours", str(1 / 3600)) as archive:
        wait_until(lambda: len(archive.files("bases")) > 1, "a later base")
        archive.reach()
    members.followers()[0].kill()  # So that the archive's latest time stands still.
    wait_until(lambda: not members.running()[0].hello().get("primary"), "no leader")
    oldest, second, *_ = archive.files("bases")
    status, good = archive.status(), oldest.read_bytes()
    oldest.write_bytes(good[:-1] + b"?")
    middle = sum(int(each.name.partition("-")[0], 16) for each in (oldest, second)) / 2000
    kept = datetime.fromisoformat(status["latest"]).timestamp() - middle
    archive.flags = ["--keep-hours", str(kept / 3600)]
    archive.start()
    wait_until(lambda: archive.log().count("is damaged") > 1, "the upkeep")
    archive.process.terminate()
    archive.process.wait()
    assert "damaged" in str(archive.status("verify")["problems"])
    oldest.write_bytes(good)
    assert archive.status() == status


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
    restored = make_set(1, start=False, name="restored")
    [member] = restored.members
    underway(
        "restore",
        archive.path,
        "--dir",
        member.dir,
        "--at",
        at,
        env=with_unreadable_files(tmp_path),
    )
    assert restored.start().client.shop.scans.count_documents({}) == 1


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


def test_a_base_that_does_not_fit_does_not_stop_the_log(make_set, tmp_path):
    members = make_set(1)
    [machine] = make_set(1, start=False).members
    with own_disk(machine, 20):
        archive = Archive(machine.dir / "archive", members.uri, "--base-hours", str(1 / 3600))
        archive.log_path = tmp_path / "archive.log"
        with archive:
            members.client.shop.scans.insert_many({"scan": os.urandom(100_000)} for _ in range(120))
            wait_until(lambda: "for a base" in archive.log(), "a base that does not fit")
            at = archive.reach()
        assert archive.restore(make_set, at).client.shop.scans.count_documents({}) == 120


def test_an_archiver_obeys_sigterm_while_its_source_hangs(make_set, tmp_path):
    members = make_set(1, start=False)
    [member] = members.members
    disk = FaultyDisk(member)
    archive = Archive(tmp_path / "archive", members.start().uri)
    disk.fail("hang", "outgoing")
    archive.start()
    try:
        wait_until(lambda: any(member.dir.glob("outgoing/*")), "a base to begin")
        archive.process.terminate()
        assert archive.process.wait(60) == 0
    finally:
        archive.process.kill()
        disk.heal()


def test_a_stream_leaves_a_follower_whose_log_cannot_be_read(make_set):
    members, disks = set_with_faulty_disks(make_set)
    orders = members.new_client(w=3).shop.orders
    with orders.watch() as stream:
        token = stream.resume_token
    for number in range(40):
        orders.insert_one({"_id": number, "scan": os.urandom(100_000)})
    reader = members.new_client(readPreference="secondaryPreferred").shop.orders
    with reader.watch(resume_after=token, batch_size=1) as stream, ThreadPoolExecutor() as pool:
        seen = [stream.next()]
        [source] = [each for each in disks if each.port == stream._cursor.address[1]]
        disks[source].fail("stop", "log")
        try:
            rest = pool.submit(lambda: [stream.next() for _ in range(39)])
            seen += rest.result(60)
        finally:
            disks[source].heal()
    assert [event["documentKey"]["_id"] for event in seen] == list(range(40))


def test_an_archiver_fills_a_gap_once_the_holder_of_its_log_returns(make_set, tmp_path):
    members = make_set(3, SHORT_RETENTION, start=False)
    holder = members.members[2]
    holder.flags += ["--history-hours", "1"]
    with Archive(tmp_path / "archive", members.start().uri) as archive:
        pass
    members.client.shop.notes.insert_one({"_id": "in the gap"})
    during = instant()
    outrun_retention(members)
    members.wait_until_caught_up()
    holder.stop()
    with archive:
        assert archive.status()["gaps"]
        holder.start()
        wait_until(lambda: not archive.status()["gaps"], "the gap to be filled")
    assert archive.restore(make_set, during).client.shop.notes.distinct("_id") == ["in the gap"]


def test_a_backup_and_a_base_pass_over_followers_that_cannot_flush(make_set, tmp_path):
    """KB1855"""
    members, disks = set_with_faulty_disks(make_set)
    full = members.followers()
    for member in full:
        disks[member].fail("full", "store")
    for attempt in range(3):
        members.client.shop.notes.insert_one({})
        underway("backup", tmp_path / f"saved{attempt}", "--uri", members.uri, timeout=TIMEOUT)
    assert all("the store waits for room" in member.log() for member in full)
    chosen = ["--from", full[0].address, "--uri", members.uri]
    assert (
        underway("backup", tmp_path / "no", *chosen, check=False, timeout=TIMEOUT).returncode == 1
    )
    with Archive(tmp_path / "archive", members.uri) as archive:
        assert len(archive.files("bases")) == 1
    members.kill_all()
