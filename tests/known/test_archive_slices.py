"""Slices at which the stamps stand still, though a majority's clocks are right."""

import pytest
from archive_tools import Archive, lists
from backups.test_archive_times import damage, slices_after_a_pause
from harness import underway
from known_bugs import known_bug
from replica_tools import shift_clock


@pytest.mark.timed
@known_bug("KB1820", "a restore must read each later slice whose time stands")
def test_a_time_that_verify_lists_is_restored_despite_later_damage(make_set, tmp_path):
    archive, before, standing, _ = slices_after_a_pause(make_set, tmp_path)
    damage(standing)
    result = underway("restore", archive.path, "--dir", tmp_path / "d", "--at", before, check=False)
    assert lists(archive.status("verify"), before) == (result.returncode == 0)


@pytest.mark.timed
@known_bug("KB1822", "at the edge of the tolerance, the set's time flips between two clocks")
def test_a_leader_whose_clock_is_half_a_second_off_adds_few_slices(make_set, tmp_path):
    members = make_set(3, start=False)
    for member in members.members:
        shift_clock(member, 0)
    with Archive(tmp_path / "archive", members.start().uri) as archive:
        leader = members.leader()
        for step in range(120):
            shift_clock(leader, 0.5 + step % 6 / 1000)
            before = len(archive.files("slices"))
            for _ in range(300):
                members.client.shop.notes.insert_one({})
            assert len(archive.files("slices")) - before < 20
