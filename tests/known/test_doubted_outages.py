"""An archiver runs throughout, but misjudges an outage or a pause."""

import signal
import time
from datetime import datetime

from archive_tools import Archive, instant
from backups.test_archive_times import one_member_with_a_clock, one_old_member_with_a_clock, shifted
from harness import wait_until
from known_bugs import known_bug
from replica_tools import shift_clock
from test_unseen_setback import notes_at


@known_bug("KB1698", "a clock that lost time in an outage looks like one that was put right")
def test_a_time_before_an_outage_in_which_the_clock_lost_time_is_restored(make_set, tmp_path):
    members, member = one_member_with_a_clock(make_set)
    with Archive(tmp_path / "archive", members.uri) as archive:
        members.client.shop.notes.insert_one({"_id": 1})
        before = archive.reach()
        members.kill_all()
        # It loses at least the time since then, but less than the outage lasts.
        lost = int(time.time() - datetime.fromisoformat(before).timestamp()) + 4
        time.sleep(lost + 1)
        shift_clock(member, -lost)
        members.start()
        wait_until(lambda: list(archive.path.glob("doubts/*-0")), "the doubt")
        shift_clock(member, 0)
        archive.reach()
    assert notes_at(make_set, archive, before) == [1]


@known_bug("KB1730", "an archiver that is paused until the clock is right does not see it slow")
def test_a_restore_into_an_outage_that_the_archiver_read_late_has_no_later_write(
    make_set, tmp_path
):
    members, member = one_member_with_a_clock(make_set)
    with Archive(tmp_path / "archive", members.uri) as archive:
        archive.process.send_signal(signal.SIGSTOP)
        try:
            member.stop()
            time.sleep(12)
            during = instant()
            shift_clock(member, -11)  # By less than the outage lasts, so the log shows no setback.
            members.start().client.shop.notes.insert_one({"_id": "after the outage"})
            shift_clock(member, 0)
            members.client.shop.other.insert_one({})
        finally:
            archive.process.send_signal(signal.SIGCONT)
        archive.reach()
    assert notes_at(make_set, archive, during) in (None, [])


@known_bug("KB1731", "a pause of 0.6.0 that is read late looks like a jump that a restart undid")
def test_a_time_in_a_pause_of_0_6_0_before_a_restart_is_restored(make_set, tmp_path, release_0_6_0):
    members, member = one_old_member_with_a_clock(make_set, release_0_6_0)
    with Archive(tmp_path / "archive", members.uri) as archive:
        archive.process.send_signal(signal.SIGSTOP)
        try:
            member.pause()
            time.sleep(12)
            during = instant()
            member.resume()
            members.client.shop.notes.insert_one({"_id": "after the pause"})
            member.restart()
            wait_until(lambda: members.client.shop.other.insert_one({}))
        finally:
            archive.process.send_signal(signal.SIGCONT)
        archive.reach()
    assert notes_at(make_set, archive, during) == []


@known_bug("KB1727", "0.6.0 logs no pause, so a setback in one looks like a member that lags")
def test_a_restore_into_a_pause_of_0_6_0_has_the_writes_before_it_or_fails(
    make_set, tmp_path, release_0_6_0
):
    members, member = one_old_member_with_a_clock(make_set, release_0_6_0)
    shift_clock(member, 6)
    with Archive(tmp_path / "archive", members.uri) as archive:
        ready = shifted(7)
        wait_until(lambda: archive.status()["latest"] > ready, "the archive")
        during = shifted(5.5)  # The fast clock has shown it, and it comes in the pause.
        members.client.shop.notes.insert_one({"_id": 1})
        member.pause()
        shift_clock(member, 0)
        time.sleep(7)
        member.resume()
        end = shifted(2)
        wait_until(lambda: archive.reach() > end, "the archive")
    assert notes_at(make_set, archive, during) in (None, [1])
