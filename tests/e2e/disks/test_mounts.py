"""A member whose log or store is on a file system of its own."""

import os
import shutil
import tempfile
from pathlib import Path

import pytest
from harness import underway, wait_until
from job_tools import Invoices
from replica_tools import (
    SHORT_RETENTION,
    FaultyDisk,
    await_log,
    outrun_retention,
    overwrite,
    segments,
    status,
)

EACH_LAYOUT = pytest.mark.parametrize("parts", [["log"], ["store"], ["log", "store"]], ids="+".join)


@pytest.fixture
def other_disk():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as path:
        yield Path(path)


def mount(member, parts, disk):
    member.dir.mkdir(exist_ok=True)
    for part in parts:
        place = disk / f"{member.port}-{part}"
        (place / "lost+found").mkdir(parents=True)
        (member.dir / part).symlink_to(place)


def assert_still_mounted(member, parts):
    for part in parts:
        assert (member.dir / part).is_symlink()
        assert os.listdir(member.dir / part).count("lost+found") == 1


@pytest.fixture
def mounted_set(other_disk, make_set, parts):
    members = make_set(3, flags=SHORT_RETENTION, start=False)
    for member in members.members:
        mount(member, parts, other_disk)
    return members.start()


@EACH_LAYOUT
def test_it_gives_and_takes_a_copy_though_the_switch_is_cut_short(mounted_set, parts):
    invoices = Invoices(mounted_set, count=100)
    late = mounted_set.followers()[0]
    late.kill()
    outrun_retention(mounted_set)
    disk = FaultyDisk(late)
    disk.rule.write_text("sync /install/draft")  # The old log is being kept.
    late.start(wait=False)
    assert late.wait_for_exit() == 1
    assert "/install/draft" in late.log()
    disk.heal()
    mounted_set.start()
    invoices.check()

    late.kill()
    outrun_retention(mounted_set)
    mounted_set.start()
    await_log(late, "installed the store")
    invoices.write_batch()
    invoices.check()
    late.kill()
    mounted_set.start()
    invoices.check()
    assert "starts afresh" not in late.log()
    assert_still_mounted(late, parts)


@EACH_LAYOUT
def test_it_repairs_its_log_and_its_store(mounted_set, parts):
    invoices = Invoices(mounted_set, count=100)
    outrun_retention(mounted_set)
    member = mounted_set.followers()[0]
    for file in (lambda: segments(member)[-1], lambda: next(member.dir.glob("store/*/MANIFEST-*"))):
        member.stop()
        overwrite(file(), 0)
        mounted_set.start()
        invoices.check()
        aside = member.dir / ("store/damaged" if "store" in parts else "damaged")
        wait_until(lambda a=aside: not a.exists(), "what was set aside to go")
    assert "It is moved to" in member.log()
    assert_still_mounted(member, parts)


@EACH_LAYOUT
def test_it_is_backed_up_and_restored(other_disk, make_set, parts, tmp_path):
    old, new = make_set(1, start=False), make_set(1, start=False, name="restored")
    for member in (*old.members, *new.members):
        mount(member, parts, other_disk)
    old.start().client.shop.notes.insert_one({"_id": 1})
    underway("backup", tmp_path / "saved", "--uri", old.uri)
    underway("restore", tmp_path / "saved", "--dir", new.members[0].dir)
    assert list(new.start().client.shop.notes.find()) == [{"_id": 1}]


def test_a_store_can_be_given_its_own_disk_after_a_restore(other_disk, make_set, tmp_path):
    old, new = make_set(1), make_set(1, start=False, name="restored")
    old.client.shop.notes.insert_one({"_id": 1})
    underway("backup", tmp_path / "saved", "--uri", old.uri)
    underway("restore", tmp_path / "saved", "--dir", new.members[0].dir)
    mount(new.members[0], ["store"], other_disk)
    assert list(new.start().client.shop.notes.find()) == [{"_id": 1}]


def test_half_of_a_restore_is_not_served(other_disk, make_set):
    (member,) = make_set(1, start=False).members
    mount(member, ["log", "store"], other_disk)
    (member.dir / "store" / "incoming").mkdir()
    member.start(wait=False)
    wait_until(lambda: not member.running or "serves set" in member.log())
    assert "is not a member's directory" in member.log() and member.wait_for_exit() != 0


@pytest.mark.parametrize("size", [1, 3])
@pytest.mark.parametrize("store", ["flushed", "flushed by an earlier release", "never flushed"])
def test_members_that_start_without_their_logs_found_no_set(make_set, size, store):
    members = make_set(size)
    members.client.shop.notes.insert_one({"_id": "early"})
    if store != "never flushed":
        for member in members.members:
            member.stop()
        members.start()
    wait_until(lambda: members.client.shop.notes.replace_one({"_id": "late"}, {}, upsert=True))
    members.kill_all()
    for member in members.members:
        member.clear_mark()
        (member.dir / "log").rename(member.dir / "unmounted")
        if member.index != 1:
            (member.dir / "log").mkdir()
        if "earlier release" in store:
            (member.dir / "LOGGED").unlink(missing_ok=True)

    for _ in range(2):  # The second start finds the log that the first has made.
        for member in members.members:
            member.start()
        for member in members.members:
            wait_until(lambda m=member: m.role() or "an operator" in status(m).get("note", ""))
            assert member.role() is None
        members.kill_all()

    for member in members.members:
        assert "holds no log" in member.log()
        shutil.rmtree(member.dir / "log")
        (member.dir / "unmounted").rename(member.dir / "log")
    members.start()
    assert wait_until(lambda: members.client.shop.notes.distinct("_id")) == ["early", "late"]


def test_a_restore_founds_its_set_though_its_first_start_is_cut_short(make_set, tmp_path):
    old, new = make_set(1), make_set(1, start=False, name="restored")
    old.client.shop.notes.insert_one({"_id": 1})
    underway("backup", tmp_path / "saved", "--uri", old.uri)
    (member,) = new.members
    underway("restore", tmp_path / "saved", "--dir", member.dir)
    disk = FaultyDisk(member)
    disk.rule.write_text("sync .log.spare")  # The store is in place, and the log is being made.
    member.start(wait=False)
    assert member.wait_for_exit() == 1
    assert not segments(member)
    disk.heal()
    assert list(new.start().client.shop.notes.find()) == [{"_id": 1}]
