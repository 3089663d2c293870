"""Open bugs of a set in which one member's clock is wrong."""

import datetime
import time

from archive_tools import Archive, instant
from backups.test_archive_times import notes
from harness import underway, wait_until
from job_tools import make_leader
from known_bugs import known_bug
from replica_tools import shift_clock
from replication.test_clocks import DAY, write


@known_bug("KB748", "expiry waits while the majority needs a slow clock")
def test_documents_expire_beside_a_slow_clock_and_a_dead_member(make_set):
    members = make_set(3, start=False)
    right, slow, dead = members.members
    shift_clock(slow, -DAY)
    make_leader(members.start(), right)
    drafts = right.client.shop.drafts
    drafts.create_index("saved", expireAfterSeconds=0)
    dead.kill()
    drafts = members.client.shop.drafts
    wait_until(lambda: [write(members.client)], "a write")
    soon = datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=3)
    drafts.insert_one({"saved": soon})
    wait_until(lambda: drafts.find_one() is None, "the draft to expire", timeout=10)


@known_bug("KB1199", "entries bear the leader's clock if it is less than half a second off")
def test_a_restore_to_a_time_has_the_writes_before_it_or_fails(make_set, tmp_path):
    members = make_set(3, start=False)
    fast = members.members[0]
    shift_clock(fast, 0.3)
    make_leader(members.start(), fast)
    with Archive(tmp_path / "archive", members.uri) as archive:
        times = []
        for number in range(10):  # A moment of slowness hides the clock's error.
            fast.client.shop.notes.insert_one({"_id": number})
            times.append(instant())
            time.sleep(0.4)
        archive.reach()
    for number, at in enumerate(times):
        restored = make_set(1, start=False, name="restored")
        target = restored.members[0].dir
        result = underway("restore", archive.path, "--dir", target, "--at", at, check=False)
        assert result.returncode == 1 or number in notes(restored.start())
