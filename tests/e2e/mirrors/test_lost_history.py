"""Followers of the history start afresh if only a member that is down may have it."""

from archive_tools import Archive
from harness import wait_until
from replica_tools import SHORT_RETENTION, outrun_retention


def test_an_archiver_and_a_mirror_do_not_wait_for_that_member(make_set, make_mirror, tmp_path):
    source = make_set(3, [*SHORT_RETENTION, "--history-hours", "0"], name="old")
    target = make_set(1, name="new")
    source.client.billing.c.insert_one({"_id": 1})
    mirror = make_mirror(source, target, "--db", "billing").start().following()
    with Archive(tmp_path / "archive", source.uri) as archive:
        archive.reach()
    mirror.stop()
    source.client.billing.c.insert_one({"_id": 2})
    outrun_retention(source)
    source.kill_all()  # The leader keeps recent events in memory.
    source.start().followers()[0].kill()
    mirror.start()
    with archive:
        archive.reach()
    assert archive.status()["gaps"]
    wait_until(lambda: target.client.billing.c.find_one(2), "the mirror to go on")
    assert "no longer has the history" in mirror.log()
