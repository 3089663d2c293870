"""Open bugs of restores."""

import shutil
import time

import pytest
from backup_tools import set_origin
from harness import underway, wait_until
from known_bugs import known_bug
from replica_tools import preload, reconfigure


@known_bug("KB413", "after a fast clock, a restore cannot know the times that its backup lacks")
@pytest.mark.parametrize(
    "case", ["no time in the backup", "a later backup was restored", "a force"]
)
def test_a_restore_outranks_every_earlier_set(make_set, tmp_path, case):
    replica_set = make_set(1, start=False)
    (member,) = replica_set.members
    preload(member, "fast_clock")
    replica_set.start().client.shop.invoices.insert_one({})
    underway("backup", tmp_path / "first", "--uri", replica_set.uri)
    if case == "a force":
        member.stop()
        shutil.rmtree(member.dir / "log")
        time.sleep(2)  # A restore is founded one second after its backup's time.
        member.start()
        wait_until(lambda: reconfigure(member, [member], force=True), "the force")
    del member.env["LD_PRELOAD"]

    def election():
        return wait_until(lambda: member.hello().get("electionId"))

    def restore(name):
        member.kill()
        member.wipe()
        underway("restore", tmp_path / name, "--dir", member.dir)
        member.start()
        return election()

    if case == "no time in the backup":  # As before release 0.5.
        set_origin(tmp_path / "first", None)
    elif case == "a later backup was restored":
        restore("first")
        underway("backup", tmp_path / "second", "--uri", replica_set.uri)
        restore("second")
    earlier = election()
    assert restore("first") > earlier
