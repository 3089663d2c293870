"""Neither a wrong clock nor a restart of the archiver makes a restore miss a write."""

import time

import pytest
from archive_tools import Archive, instant
from harness import BINARY, underway, wait_until
from replica_tools import shift_clock


def notes(members):
    return members.client.shop.notes.distinct("_id")


def one_member_with_a_clock(make_set):
    members = make_set(1, start=False)
    shift_clock(members.members[0], 0)
    return members.start(), members.members[0]


@pytest.mark.timed
def test_a_restore_goes_by_true_times_after_the_clock_was_ahead(make_set, tmp_path):
    members, member = one_member_with_a_clock(make_set)
    with Archive(tmp_path / "archive", members.uri) as archive:
        times = []
        for number, shift in enumerate([0, 3600, 0, 0]):
            shift_clock(member, shift)
            members.client.shop.notes.insert_one({"_id": number})
            times.append(instant())
            members.client.shop.other.insert_one({})
        members.client.shop.notes.drop()
        last = ["restore", archive.path, "--dir", tmp_path / "last", "--at", instant()]
        wait_until(lambda: underway(*last, check=False).returncode == 0, "the archive to get there")
    assert "cannot tell when" in archive.refusal(times[1])
    for number in (0, 2, 3):
        assert notes(archive.restore(make_set, times[number])) == list(range(number + 1))


@pytest.mark.timed
def test_a_time_that_the_clock_showed_twice_is_refused_and_no_other(make_set, tmp_path):
    members, member = one_member_with_a_clock(make_set)
    shop = members.client.shop
    with Archive(tmp_path / "archive", members.uri) as archive:
        shop.notes.insert_one({"_id": 0})
        once = instant()
        shop.notes.insert_one({"_id": 1})
        shift_clock(member, -86400)
        shop.notes.insert_one({"_id": 2})
        shift_clock(member, 0)
        shop.notes.insert_one({"_id": 3})
        time.sleep(4)
        twice = instant()
        shop.notes.insert_one({"_id": 4})
        shift_clock(member, -4)
        shop.notes.insert_one({"_id": 5})
        after = archive.reach()
    assert "cannot tell when" in archive.refusal(twice)
    assert notes(archive.restore(make_set, once)) == [0]
    assert notes(archive.restore(make_set, after)) == list(range(6))


@pytest.mark.timed
def test_an_outage_is_not_taken_for_a_jump_that_a_setback_undid(make_set, tmp_path):
    members, member = one_member_with_a_clock(make_set)
    with Archive(tmp_path / "archive", members.uri) as archive:
        member.stop()
        time.sleep(5)
        began, during = time.time(), instant()
        members.start().client.shop.notes.insert_one({})
        shift_clock(member, round(began - time.time()) - 3)
        members.client.shop.notes.insert_one({})
        archive.reach()
    assert "cannot tell when" in archive.refusal(during)


def test_a_setback_under_0_6_0_is_still_refused_after_the_upgrade(
    make_set, tmp_path, release_0_6_0
):
    members = make_set(1, start=False)
    [member] = members.members
    member.binary = release_0_6_0
    shift_clock(member, 0)

    def fill_slices():
        for _ in range(4):
            count = len(archive.files("slices"))
            wait_until(lambda: members.client.shop.notes.insert_one({}))
            wait_until(lambda count=count: len(archive.files("slices")) > count, "a slice")

    with Archive(tmp_path / "archive", members.start().uri) as archive:
        shift_clock(member, 3600)
        members.client.shop.notes.insert_one({})
        archive.reach()
        shift_clock(member, 0)
        fill_slices()
        during = instant()
        member.stop()
        member.binary = BINARY
        members.start()
        fill_slices()
    assert "cannot tell when" in archive.refusal(during)


def test_an_archiver_fetches_the_log_that_it_lacks_before_its_newest_base(make_set, tmp_path):
    members = make_set(1)
    with Archive(tmp_path / "archive", members.uri, "--base-hours", str(1 / 3600)) as archive:
        saved = archive.files("slices")
        members.client.shop.notes.insert_one({"_id": 0})
        between = archive.reach()
        bases = len(archive.files("bases"))
        wait_until(lambda: len(archive.files("bases")) > bases + 1, "a later base")
        archive.kill()
        for path in set(archive.files("slices")) - set(saved):  # As if it had been that far behind.
            path.unlink()
        archive.start()
        archive.reach()
    assert notes(archive.restore(make_set, between)) == [0]
