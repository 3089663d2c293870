"""An archiver runs throughout, but misjudges an outage from which a clock returns slow."""

import signal
import time
from datetime import datetime

from archive_tools import Archive, instant
from backups.test_archive_times import one_member_with_a_clock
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
            during = instant()
            shift_clock(member, -3600)
            members.start().client.shop.notes.insert_one({"_id": "after the outage"})
            shift_clock(member, 0)
            members.client.shop.other.insert_one({})
        finally:
            archive.process.send_signal(signal.SIGCONT)
        archive.reach()
    assert notes_at(make_set, archive, during) in (None, [])
