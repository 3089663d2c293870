"""Damage to footers, manifests and notes, which no block's checksum covers."""

import contextlib
import os

import pytest
from harness import underway, wait_until
from pymongo.errors import PyMongoError

CHECKSUM_KIND = 53  # Bytes from the end of a table.


def set_aside(member):
    return "the store is damaged" in member.log()


def flip_bit(path, offset):
    with path.open("r+b") as file:
        [byte] = os.pread(file.fileno(), 1, offset)
        os.pwrite(file.fileno(), bytes([byte ^ 0x10]), offset)


def name_a_huge_block(member):
    table = max(member.dir.rglob("*.sst"), key=lambda path: path.stat().st_size)
    with table.open("r+b") as file:
        file.seek(-48, 2)  # The size of the first block that the footer names.
        file.write(b"\xff" * 8)


def manifest(member):
    current = max(member.dir.glob("store/*/CURRENT"))
    return current.with_name(current.read_text().strip())


@pytest.mark.timed
def test_a_scan_that_meets_a_damaged_footer_starts_a_repair(make_set):
    members = make_set(3)
    victim = members.followers()[0]
    for _ in range(5):  # Each stop writes a table.
        members.client.shop.scans.insert_many(
            {"firm": n % 100, "b": os.urandom(200)} for n in range(10_000)
        )
        members.wait_until_caught_up()
        victim.stop()
        members.start()
    members.wait_until_caught_up()
    victim.pause()
    table = max(victim.dir.glob("store/*/*.sst"), key=lambda path: path.stat().st_size)
    flip_bit(table, table.stat().st_size - CHECKSUM_KIND)
    victim.resume()

    def scan():
        return len(list(victim.client.shop.scans.find({"firm": 1})))

    with contextlib.suppress(PyMongoError):
        assert scan() == 500
    wait_until(lambda: set_aside(victim), "a repair", timeout=8)
    assert wait_until(scan) == 500


def test_a_member_with_an_unreadable_manifest_is_repaired(make_set):
    members = make_set(3)
    members.client.shop.notes.insert_one({})
    members.wait_until_caught_up()
    victim = members.followers()[0]
    victim.stop()
    path = manifest(victim)
    path.unlink()
    path.symlink_to("/proc/self/mem")  # Reading its first page gives EIO, as a bad sector does.
    victim.start(wait=False)
    wait_until(lambda: not victim.running or set_aside(victim), "an exit or a repair")
    assert victim.running, f"exit code {victim.wait_for_exit()}: {victim.log_tail(1)}"
    assert wait_until(victim.client.shop.notes.find_one)


@pytest.mark.timed
def test_a_backup_that_meets_a_damaged_manifest_starts_a_repair(make_set, tmp_path):
    members = make_set(3)
    members.client.shop.notes.insert_one({})
    members.wait_until_caught_up()
    victim = members.followers()[0]
    flip_bit(manifest(victim), 10)
    backup = ["backup", tmp_path / "saved", "--uri", members.uri, "--from", victim.address]
    error = underway(*backup, check=False).stderr
    wait_until(lambda: set_aside(victim), f"a repair after {error!r}", timeout=8)
    wait_until(lambda: underway(*backup, check=False).returncode == 0, "a backup")


def test_a_footer_that_names_a_huge_block_is_repaired(make_set):
    members = make_set(3)
    victim = members.followers()[0]
    members.client.shop.c.insert_many({"pad": os.urandom(4000)} for _ in range(3000))
    members.wait_until_caught_up()
    victim.stop()
    name_a_huge_block(victim)
    victim.start(wait=False)
    wait_until(lambda: not victim.running or set_aside(victim), "the member to notice")
    assert victim.running, f"exit code {victim.wait_for_exit()}"
    wait_until(lambda: len(list(victim.client.shop.c.find())) == 3000)


def test_such_a_footer_ends_a_set_of_one_without_an_abort(make_set):
    members = make_set(1)
    [member] = members.members
    members.client.shop.c.insert_many({"pad": os.urandom(4000)} for _ in range(3000))
    member.stop()
    name_a_huge_block(member)
    member.start(wait=False)
    assert member.wait_for_exit() == 1


def test_a_restore_notices_a_damaged_origin(shared_set, tmp_path):
    underway("backup", tmp_path / "backup", "--uri", shared_set.uri)
    origin = tmp_path / "backup" / "ORIGIN"
    origin.write_text(origin.read_text().replace("\n1", "\n3"))
    assert (
        underway("restore", origin.parent, "--dir", tmp_path / "new", check=False).returncode == 1
    )
