"""What drivers and the operator's commands are told while members are cut off from one another."""

import contextlib
import json
import subprocess

import pytest
from harness import BINARY, underway, wait_until
from locked_set import create_first_user, key_flags
from nemesis import Network
from raw_wire import Raw

COUNT = {"count": "c", "$readPreference": {"mode": "secondaryPreferred"}}


@pytest.fixture
def members(make_set):
    members = make_set(3, start=False)
    members.network = Network(members, seed=1)
    try:
        yield members.start()
    finally:
        members.network.close()


def isolate(members, member):
    members.network.cut([member], members.members)
    members.network.cut(members.members, [member])


def node_connection(member):
    connection = Raw(member, host=member.address.partition(":")[0])
    connection.command({"hello": 1, "client": {"driver": {"name": "nodejs", "version": "7"}}})
    return connection


def test_a_node_read_that_was_sent_to_a_follower_just_cut_off_is_not_answered_from_old_data(
    members,
):
    members.client.test.c.insert_one({})
    members.wait_until_caught_up()
    follower = members.followers()[0]
    with node_connection(follower) as pooled:
        isolate(members, follower)
        members.client.test.c.insert_one({})
        wait_until(lambda: not follower.hello()["secondary"], "drivers to be turned away")
        assert pooled.command(COUNT)["code"] in (11602, 13436)
    with node_connection(follower) as direct:
        old_data = COUNT | {"readConcern": {"level": "available"}}
        wait_until(lambda: direct.command(old_data).get("n") == 1, "a read of old data")
        assert direct.command(COUNT)["code"] == 13436


def test_an_old_time_in_a_node_read_does_not_hide_a_later_write(members):
    seen = members.client.test.command("insert", "c", documents=[{}])["operationTime"]
    members.wait_until_caught_up()
    follower = members.followers()[0]
    with node_connection(follower) as pooled:
        isolate(members, follower)
        members.client.test.c.insert_one({})
        assert "n" not in pooled.command(COUNT | {"readConcern": {"afterClusterTime": seen}})


def test_a_follower_that_the_leader_does_not_hear_fails_status(members):
    mute = members.followers()[0]
    members.network.cut([mute], members.members)
    wait_until(lambda: not mute.hello()["secondary"], "the follower to notice")
    status = underway("status", "--uri", members.uri, check=False)
    assert status.returncode == 1 and "leader does not hear" in status.stdout
    members.network.heal()
    wait_until(lambda: underway("status", "--uri", members.uri, check=False).returncode == 0)


def test_status_shows_a_member_that_was_added_and_never_joined(make_set):
    members = make_set(3)
    absent = f"127.0.0.1:{members.reserve_port()}"
    with subprocess.Popen([BINARY, "member", "add", absent, "--uri", members.uri]) as adding:
        try:
            status = members.client.admin.command
            wait_until(lambda: len(status("replSetGetStatus")["members"]) == 4, "the addition")
            shown = underway("status", "--uri", members.uri, "--json", check=False)
        finally:
            adding.kill()
    assert shown.returncode == 1
    assert absent in [member["address"] for member in json.loads(shown.stdout)["members"]]


def test_a_command_does_not_wait_for_a_member_that_is_cut_off(members):
    for name in ("a", "b"):
        members.client.shop[name].insert_one({"firm": 1})
    members.wait_until_caught_up()
    isolate(members, members.followers()[0])
    underway("migrate", "shop", "--to", "2", "--cluster-by", "firm", "--uri", members.uri)
    assert members.client.shop.command("collStats", "b")["storageFormat"] == 2


def test_a_watch_fails_once_the_set_has_no_leader(members):
    members.client.shop.c.insert_many({"a": n} for n in range(3000))
    index = {"key": {"a": 1}, "name": "a"}
    members.client.shop.command("createIndexes", "c", indexes=[index], docsPerSecond=1, wait=False)
    command = [BINARY, "jobs", "watch", "--uri", members.uri + "&serverSelectionTimeoutMS=5000"]
    with subprocess.Popen(command, stderr=subprocess.STDOUT, stdout=subprocess.PIPE) as watch:
        try:
            assert watch.stdout.readline()
            members.network.cut(members.members, members.members)
            shown = watch.communicate(timeout=60)[0]
        finally:
            watch.kill()
    assert watch.returncode == 1 and b"there is no leader" in shown


def test_a_backup_from_a_follower_that_is_cut_off_says_that_it_may_be_old(members, tmp_path):
    members.client.shop.c.insert_one({})
    members.wait_until_caught_up()
    follower = members.followers()[0]
    isolate(members, follower)
    wait_until(lambda: "primary" not in follower.hello(), "the follower to lose its leader")
    flags = ["--from", follower.address, "--uri", members.uri]
    assert "may lack the latest" in underway("backup", tmp_path / "text", *flags).stdout
    assert json.loads(underway("backup", tmp_path / "json", *flags, "--json").stdout)["unconfirmed"]


def test_a_follower_that_missed_a_change_of_password_fails_no_command(make_set, tmp_path):
    members = make_set(3, ["--auth", *key_flags(tmp_path / "key")], start=False)
    members.network = Network(members, seed=1)
    with contextlib.closing(members.network):
        create_first_user(members.start(), "ops", "old")
        admin = members.new_client(username="ops", password="old", w=3)
        admin.shop.c.insert_one({})
        follower = members.followers()[0]
        isolate(members, follower)
        admin.admin.command("updateUser", "ops", pwd="new", writeConcern={"w": "majority"})
        wait_until(lambda: not follower.hello()["secondary"], "the follower to notice")

        def run(password, *command):
            uri = members.uri.replace("://", f"://ops:{password}@")
            return underway(*command, "--uri", uri, check=False)

        for command in (["jobs", "list"], ["index", "create", "shop.c", "a"]):
            result = run("new", *command)
            assert result.returncode == 0, result.stderr
        assert f"{follower.address} refuses the login" in run("new", "status").stdout
        wrong = run("wrong", "jobs", "list")
        assert wrong.returncode == 1 and "Authentication failed" in wrong.stderr


def test_a_removal_follows_the_failover_of_a_leader_that_is_cut_off(make_set):
    members = make_set(5, start=False)
    members.network = Network(members, seed=1)
    with contextlib.closing(members.network):
        members.start().new_client(w=5).shop.c.insert_one({})
        leaver = members.followers()[0]
        isolate(members, members.leader())
        underway("member", "remove", leaver.address, "--uri", members.uri)
        wait_until(lambda: leaver.address not in members.leader().hello()["hosts"], "the removal")
