"""A new member that cannot apply the log as fast as it was written."""

import os
import subprocess
import time

import pytest
from harness import BINARY, wait_until
from replica_tools import preload


@pytest.mark.timed
def test_a_dead_member_is_removed_while_its_replacement_lags(make_set):
    members = make_set(3)
    dead = members.followers()[0]
    dead.kill()
    for _ in range(200):
        members.client.shop.scans.insert_one({"image": os.urandom(1 << 20)})
    joiner = members.add_member()
    preload(joiner, "slow_tables")
    joiner.start()

    def hosts():
        config = members.client.admin.command("replSetGetConfig")["config"]
        return {each["host"] for each in config["members"]}

    def ask(verb, member):
        return subprocess.Popen([BINARY, "member", verb, member.address, "--uri", members.uri])

    commands = [ask("add", joiner)]
    try:
        wait_until(lambda: joiner.address in hosts(), "the addition to begin")
        commands.append(ask("remove", dead))
        time.sleep(6)
        assert dead.address not in wait_until(hosts)
    finally:
        joiner.kill()
        for command in commands:
            command.kill()
            command.wait()
