"""Clocks go wrong in ways that leave no trace in the log, while no archiver runs."""

import time

from archive_tools import Archive, instant
from backups.test_archive_times import notes, one_member_with_a_clock, shifted
from harness import underway, wait_until
from known_bugs import known_bug
from replica_tools import shift_clock


def notes_at(make_set, archive, at):
    """None if the restore fails."""
    restored = make_set(1, start=False, name="restored")
    target = restored.members[0].dir
    result = underway("restore", archive.path, "--dir", target, "--at", at, check=False)
    return notes(restored.start()) if result.returncode == 0 else None


@known_bug("KB1521", "only a running archiver sees a fast clock put right during an outage")
def test_a_restore_into_that_outage_has_the_writes_before_it_or_fails(make_set, tmp_path):
    members, member = one_member_with_a_clock(make_set)
    with Archive(tmp_path / "archive", members.uri) as archive:
        archive.kill()
        shift_clock(member, 4)
        members.client.shop.notes.insert_one({"_id": 1})
        during = instant()
        member.stop()
        shift_clock(member, 0)
        time.sleep(5)
        members.start()
        archive.start()
        archive.reach()
    assert notes_at(make_set, archive, during) in (None, [1])


@known_bug("KB1480", "only a running archiver tells a freeze of both clocks from a jump")
def test_a_restore_into_that_freeze_has_no_later_write_or_fails(make_set, tmp_path):
    members, member = one_member_with_a_clock(make_set)
    with Archive(tmp_path / "archive", members.uri) as archive:
        archive.kill()
        shift_clock(member, 3600)  # All that a member sees of an hour's freeze.
        members.client.shop.notes.insert_one({"_id": "after the freeze"})
        shift_clock(member, 0)
        members.client.shop.other.insert_one({})
        during = instant()
        archive.start()
        end = shifted(1)
        wait_until(lambda: end < archive.status()["latest"] <= instant(), "the archive")
    assert notes_at(make_set, archive, during) in (None, [])


@known_bug("KB1703", "only a running archiver sees that a member came back with a slow clock")
def test_a_restore_into_an_outage_that_ended_on_a_slow_clock_has_no_later_write(make_set, tmp_path):
    members, member = one_member_with_a_clock(make_set)
    with Archive(tmp_path / "archive", members.uri) as archive:
        archive.kill()
        member.stop()
        time.sleep(12)
        during = instant()
        shift_clock(member, -11)  # By less than the outage lasts, so the log shows no setback.
        members.start().client.shop.notes.insert_one({"_id": "after the outage"})
        shift_clock(member, 0)
        members.client.shop.other.insert_one({})
        archive.start()
        archive.reach()
    assert notes_at(make_set, archive, during) in (None, [])
