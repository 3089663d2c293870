"""On a disk that really fills, the reserve keeps the log, flushes and deletes working."""

import os
import shutil
import subprocess

import pytest
from harness import wait_until
from own_disk import fill, own_disk, table_bytes
from replica_tools import await_note


def await_reserve(member, size):
    reserve = member.dir / "RESERVE"
    wait_until(lambda: reserve.exists() and reserve.stat().st_size > size, "the reserve")


@pytest.mark.parametrize("running", [True, False])
def test_deletes_free_a_table_on_a_disk_that_another_program_has_filled(make_set, running):
    members = make_set(1, flags=["--cache-mb", 1024], start=False)
    [member] = members.members
    with own_disk(member, 400):
        scans = members.start().client.shop.scans
        scans.insert_many({"_id": i, "b": os.urandom(100_000)} for i in range(200))
        member.stop()
        members.start()
        stored = table_bytes(member)
        await_reserve(member, stored)
        if not running:
            member.stop()
        fill(member.dir / "other")
        members.start()
        await_note(member, "nearly full")
        fill(member.dir / "other")  # The member has given up its old log and its columns.
        member.client.shop.scans.delete_many({"_id": {"$in": list(range(0, 200, 2))}})
        wait_until(lambda: table_bytes(member) < stored * 3 / 4, "space to be freed")
        assert len(list(member.client.shop.scans.find())) == 100


def test_a_member_that_stops_right_after_a_load_keeps_the_room_to_rewrite_it(make_set):
    members = make_set(1, flags=["--cache-mb", 1024], start=False)
    [member] = members.members
    scans = [{"_id": i, "b": os.urandom(100_000)} for i in range(200)]
    with own_disk(member, 200):
        members.start().client.shop.scans.insert_many(scans)
        member.stop()
        fill(member.dir / "other")
        members.start()
        stored = table_bytes(member)
        await_note(member, "nearly full")
        fill(member.dir / "other")
        member.client.shop.scans.delete_many({"_id": {"$in": list(range(0, 200, 10))}})
        wait_until(lambda: table_bytes(member) < stored * 0.95, "space to be freed")


def test_the_reserve_covers_a_write_once_it_is_acknowledged(make_set):
    members = make_set(1, flags=["--cache-mb", 1024])
    reserve = members.members[0].dir / "RESERVE"
    for count in range(1, 50):
        members.client.shop.scans.insert_one({"b": os.urandom(400_000)})
        unflushed = (count - 3) * 400_000  # The term's first flush may take a few.
        assert reserve.stat().st_size > (12 << 20) + 2 * unflushed


def test_a_flush_fits_on_a_disk_that_another_program_has_filled(make_set):
    members = make_set(1, flags=["--cache-mb", 1024], start=False)
    [member] = members.members
    scans = [{"_id": i, "b": os.urandom(100_000)} for i in range(100)]
    with own_disk(member, 300):
        members.start().client.shop.scans.insert_many(scans)
        await_reserve(member, 18 << 20)
        assert table_bytes(member) < 1 << 20
        fill(member.dir / "other")
        member.stop()
        assert "No space left" not in member.log()
        members.start()
        assert table_bytes(member) > 9 << 20
        assert list(member.client.shop.scans.find()) == scans


def test_a_follower_whose_disk_is_too_small_waits_and_goes_on_when_it_has_room(make_set):
    members = make_set(3, start=False)
    small = members.members[2]
    with own_disk(small, 700):
        members.start()
        if members.leader() is small:
            small.client.admin.command("replSetStepDown", 60)
        other = small.dir / "other"
        other.write_bytes(bytes(580 << 20))
        for _ in range(150):
            members.client.shop.scans.insert_many({"b": os.urandom(100_000)} for _ in range(10))
        await_note(small, "full")
        other.unlink()
        members.wait_until_caught_up()
        assert small.running


def test_a_log_whose_own_disk_fills_at_once_is_flushed_and_trimmed(make_set):
    members = make_set(3, flags=["--cache-mb", 1024], start=False)
    small = members.members[2]
    with own_disk(small, 800, "log"):
        members.start()
        if members.leader() is small:
            small.client.admin.command("replSetStepDown", 600)

        def write(times):
            for _ in range(times):
                members.client.shop.scans.replace_one({}, {"b": os.urandom(400_000)}, upsert=True)

        write(250)
        members.wait_until_caught_up()
        size = shutil.disk_usage(small.dir / "log").used
        subprocess.run(
            ["mount", "-o", f"remount,size={size + 300_000}", small.dir / "log"], check=True
        )
        write(25)
        members.wait_until_caught_up()


def test_a_member_starts_though_the_disk_of_its_log_is_full(make_set):
    members = make_set(3, start=False)
    small = members.members[2]
    with own_disk(small, 100, "log"):
        members.start().client.shop.notes.insert_one({})
        others = [small.dir / "log" / f"other{number}" for number in range(3)]
        for starts, other in enumerate(others, 2):
            small.kill()
            other.write_bytes(bytes(shutil.disk_usage(other.parent).free))
            small.start()
            wait_until(lambda n=starts: not small.running or small.log().count("serves set") == n)
            assert small.running, small.log_tail(1)
        for other in others:
            other.unlink()
        members.wait_until_caught_up()
