"""A new member applies the log more slowly than the set writes it."""

import os
import subprocess

from harness import BINARY, underway, wait_until
from known_bugs import known_bug
from replica_tools import preload


@known_bug("KB672", "writes are not slowed for a new member, so it never gets its vote")
def test_a_member_that_is_slower_than_the_writes_gets_its_vote(make_set):
    members = make_set(1)
    joiner = members.add_member()
    members.members[0].flags += ["--members", ",".join(each.address for each in members.members)]
    members.members[0].restart()
    preload(joiner, "slow_tables")
    joiner.env["TABLE_SYNC_SECONDS"] = "4"
    joiner.flags += ["--cache-mb", "32"]
    joiner.start()
    underway("member", "add", joiner.address, "--votes", "0", "--uri", members.uri)
    scans = members.client.shop.scans
    for _ in range(150):
        scans.insert_one({"image": os.urandom(1 << 20)})
    vote = ["member", "set", joiner.address, "--votes", "1", "--uri", members.uri]
    add = subprocess.Popen([BINARY, *vote])

    def write_until_it_ends():
        scans.insert_one({"image": os.urandom(1 << 19)})
        return add.poll() is not None

    try:
        wait_until(write_until_it_ends, "the command to end", interval=0.1)
    finally:
        add.kill()
        joiner.kill()
    assert add.wait() == 0
