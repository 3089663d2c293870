"""Damage that the other members could repair, and that stays."""

import os

from harness import underway, wait_until
from known_bugs import known_bug, outcome
from recovery.test_damage import add_cold_scans, cold_table, donors
from replica_tools import overwrite

CHECKSUM_KIND = 53  # Bytes from the end of a table.


def flip_bit(path, offset):
    with path.open("r+b") as file:
        [byte] = os.pread(file.fileno(), 1, offset)
        os.pwrite(file.fileno(), bytes([byte ^ 0x10]), offset)


def manifest(member):
    current = max(member.dir.glob("store/*/CURRENT"))
    return current.with_name(current.read_text().strip())


@known_bug("KB1141", "a damaged footer fails scans, and starts no repair")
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

    scanned = wait_until(lambda: outcome(scan))
    wait_until(lambda: donors(victim), f"a repair after the scan gave {scanned}", timeout=8)
    assert wait_until(scan) == 500


@known_bug("KB1223", "a member that cannot read its manifest exits at every start")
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
    wait_until(lambda: not victim.running or donors(victim), "an exit or a repair")
    assert victim.running, f"exit code {victim.wait_for_exit()}: {victim.log_tail(1)}"
    assert wait_until(victim.client.shop.notes.find_one)


@known_bug("KB1224", "a damaged manifest fails backups, and starts no repair")
def test_a_backup_that_meets_a_damaged_manifest_starts_a_repair(make_set, tmp_path):
    members = make_set(3)
    members.client.shop.notes.insert_one({})
    members.wait_until_caught_up()
    victim = members.followers()[0]
    flip_bit(manifest(victim), 10)
    backup = ["backup", tmp_path / "saved", "--uri", members.uri, "--from", victim.address]
    error = underway(*backup, check=False).stderr
    wait_until(lambda: donors(victim), f"a repair after {error!r}", timeout=8)
    wait_until(lambda: underway(*backup, check=False).returncode == 0, "a backup")


@known_bug("KB37", "a backup needs one member without any damaged block")
def test_a_set_whose_members_have_different_damaged_blocks_gives_a_backup(make_set, tmp_path):
    members = make_set(3)
    add_cold_scans(members)
    for member in members.members:
        member.stop()
    members.start().wait_until_caught_up()
    for quarter, member in enumerate(members.members, 1):
        table = cold_table(member)
        overwrite(table, table.stat().st_size * quarter // 4)
    backup = ["backup", tmp_path / "saved", "--uri", members.uri]
    underway(*backup, check=False)
    wait_until(lambda: any("damaged" in each.log() for each in members.members), "the find")
    wait_until(lambda: underway(*backup, check=False).returncode == 0, "a backup", 8, interval=1)
