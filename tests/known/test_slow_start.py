"""An open bug of a start after a power loss."""

import contextlib
import os
import subprocess
from pathlib import Path

import pymongo
from known_bugs import known_bug
from pymongo.errors import PyMongoError


@known_bug("KB15", "after a power loss, no write is taken until a slow disk's log is replayed")
def test_writes_resume_within_five_seconds_of_a_start_on_a_slow_disk(make_set):
    members = make_set(1, ["--cache-mb", 4096])
    [member] = members.members
    members.client.shop.scans.insert_many({"scan": os.urandom(100_000)} for _ in range(1000))
    member.kill()
    member.clear_mark()
    library = members.root / "slow_log.so"
    source = Path(__file__).with_name("slow_log.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    member.env["LD_PRELOAD"] = str(library)
    member.start(wait=False)
    acknowledged = False
    with contextlib.suppress(PyMongoError), pymongo.timeout(5):
        acknowledged = members.new_client().shop.scans.insert_one({}).acknowledged
    assert acknowledged
