"""Known issues of a member's disks."""

import os
import tempfile

import pytest
from harness import wait_until
from known_bugs import known_bug
from replica_tools import SHORT_RETENTION, outrun_retention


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
