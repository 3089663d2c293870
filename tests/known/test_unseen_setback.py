"""A fast clock is put right while its set is down."""

import time

from archive_tools import Archive, instant
from backups.test_archive_times import notes, one_member_with_a_clock
from harness import underway
from known_bugs import known_bug
from replica_tools import shift_clock


@known_bug("KB1521", "no entry shows that a fast clock was put right during an outage")
def test_a_restore_into_that_outage_has_the_writes_before_it_or_fails(make_set, tmp_path):
    members, member = one_member_with_a_clock(make_set)
    with Archive(tmp_path / "archive", members.uri) as archive:
        shift_clock(member, 10)
        members.client.shop.notes.insert_one({"_id": 1})
        member.stop()
        shift_clock(member, 0)
        during = instant()
        time.sleep(11)
        members.start()
        archive.reach()
    restored = make_set(1, start=False, name="restored")
    target = restored.members[0].dir
    result = underway("restore", archive.path, "--dir", target, "--at", during, check=False)
    assert result.returncode == 1 or notes(restored.start()) == [1]
