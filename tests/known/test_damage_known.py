"""Known issues of damaged and divided disks."""

import os
import tempfile

import pymongo
import pytest
from harness import wait_until
from known_bugs import known_bug
from pymongo.errors import PyMongoError
from replica_tools import SHORT_RETENTION, outrun_retention, overwrite


@known_bug("KB43", "a set of one whose compaction met damage hangs each write, and restarts")
def test_the_only_copy_refuses_writes_once_its_store_has_stopped(make_set):
    members = make_set(1)
    (member,) = members.members
    shop = members.client.shop
    shop.scans.insert_many({"_id": i, "b": os.urandom(1000)} for i in range(3000))
    member.stop()
    table = max((member.dir / "store").glob("*/*.sst"), key=lambda path: path.stat().st_size)
    overwrite(table, table.stat().st_size // 2)
    members.start()
    with pytest.raises(PyMongoError) as failure:
        while "takes no more changes" not in member.log():
            with pymongo.timeout(5):
                shop.events.insert_many({"b": os.urandom(1 << 16)} for _ in range(16))
        with pymongo.timeout(3):
            shop.events.insert_one({})
    assert not failure.value.timeout


@known_bug("KB125", "a member whose store is on another file system cannot install a copy")
def test_a_store_on_a_disk_of_its_own_takes_a_copy(make_set):
    members = make_set(3, flags=SHORT_RETENTION)
    late = members.followers()[0]
    late.kill()
    outrun_retention(members)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as other_disk:
        if os.stat(other_disk).st_dev == late.dir.stat().st_dev:
            pytest.skip("needs two file systems")
        (late.dir / "store").rename(members.root / "store")
        (late.dir / "store").symlink_to(other_disk)
        late.start(wait=False)
        wait_until(lambda: not late.running or "installed the store" in late.log())
        installed = late.running
        late.kill() if installed else late.wait_for_exit()
        assert installed
