"""Release 0.6.0 left less trace of wrong clocks, in its log and in the names of its slices."""

import signal
import subprocess
import time

from archive_tools import Archive, instant
from backups.test_archive_times import one_old_member_with_a_clock, write_for
from known_bugs import known_bug
from replica_tools import shift_clock
from test_unseen_setback import notes_at


@known_bug("KB1786", "a member of 0.6.0 notes no setback, and only a running archiver sees one")
def test_a_restore_after_its_setback_has_the_writes_before_it_or_fails(
    make_set, tmp_path, release_0_6_0
):
    members, member = one_old_member_with_a_clock(make_set, release_0_6_0)
    with Archive(tmp_path / "archive", members.uri) as archive:
        archive.kill()
        shift_clock(member, 12)
        members.client.shop.notes.insert_one({"_id": 1})
        during = instant()
        shift_clock(member, 0)
        members.client.shop.other.insert_one({})
        time.sleep(13)
        archive.start()
        archive.reach()
    assert notes_at(make_set, archive, during) in (None, [1])


@known_bug("KB1785", "the name of a short slice of 0.6.0 does not show late stamps in its midst")
def test_status_lists_the_doubts_that_verify_does(make_set, tmp_path, release_0_6_0):
    members = make_set(2, start=False)
    for member in members.members:
        member.binary = release_0_6_0
        shift_clock(member, 0)
    archive = Archive(tmp_path / "archive", members.start().uri)
    command = [release_0_6_0, "archive", "run", archive.path, "--uri", archive.uri]
    archive.log_path.touch()
    archive.process = subprocess.Popen(["setpriv", "--pdeathsig", "KILL", *command])

    def spell_is_missed():
        archive.reach()
        archive.process.send_signal(signal.SIGSTOP)
        follower = members.followers()[0]
        write_for(members, 0.1)
        shift_clock(follower, -3600)
        write_for(members, 0.6)
        shift_clock(follower, 0)
        write_for(members, 0.6)
        archive.process.send_signal(signal.SIGCONT)
        end = archive.reach()
        status, verify = (
            [doubt for doubt in archive.status(each)["doubts"] if doubt["to"] < end]
            for each in ("status", "verify")
        )
        print(status, verify)
        return status != verify

    try:
        assert not any(spell_is_missed() for _ in range(40))
    finally:
        archive.process.kill()
        archive.process.wait()
