"""Priorities, tags, hidden members and members without a vote."""

import json
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pymongo
import pytest
from harness import underway, wait_until
from pymongo.errors import OperationFailure
from replica_tools import status


def configuration(members):
    return wait_until(lambda: members.client.admin.command("replSetGetConfig"))["config"]


def place(members, settings):
    config = configuration(members)
    config["version"] += 1
    by_host = {member.address: fields for member, fields in settings.items()}
    for each in config["members"]:
        each |= by_host.get(each["host"], {})
    members.client.admin.command("replSetReconfig", config)
    return config


def member_command(members, verb, member, *flags):
    return underway("member", verb, member.address, *flags, "--uri", members.uri)


def test_the_lead_goes_by_priority_and_returns_after_a_restart(make_set):
    members = make_set(3)
    never, (first, second) = members.leader(), members.followers()
    asked = place(members, {never: {"priority": 0}, first: {"priority": 2.5}})
    wait_until(lambda: first.role() == "leader", "the preferred member to lead")
    assert configuration(members) | {"term": 0} == asked | {"term": 0}
    assert first.hello()["passives"] == [never.address] and never.hello()["passive"]
    with pytest.raises(OperationFailure, match="priority above 0"):
        members.client.admin.command("replSetStepDown", 1, target=never.address)

    first.kill()
    assert members.leader() is second
    members.kill_all()
    members.start()
    wait_until(lambda: first.role() == "leader", "the lead to return")


def test_priority_0_passes_on_a_write_that_only_it_has_and_never_serves_as_leader(make_set):
    members = make_set(3)
    leader, (never, stale) = members.leader(), members.followers()
    member_command(members, "set", never, "--priority", "0")
    logged = len(never.log())
    stale.kill()
    members.client.shop.invoices.insert_one({"_id": 1})
    leader.kill()
    stale.start()
    assert members.leader() is stale
    assert members.client.shop.invoices.find_one() == {"_id": 1}
    assert "PRIMARY" not in never.log()[logged:]


def test_drivers_read_by_tag_and_do_not_find_a_hidden_member(make_set):
    members = make_set(3)
    east, hidden = members.followers()
    member_command(members, "set", east, "--tag", "zone=east", "--tag", "old=x", "--priority", "0")
    member_command(members, "set", east, "--tag", "old=")
    shown = member_command(members, "set", hidden, "--hidden").stdout
    assert f"{hidden.address} (hidden)" in shown and "(priority 0, zone=east)" in shown
    members.wait_until_caught_up()
    assert east.hello()["tags"] == {"zone": "east"} and hidden.hello()["hidden"]

    client = members.new_client(readPreference="nearest", readPreferenceTags="zone:east")
    for _ in range(10):
        cursor = client.shop.invoices.find()
        assert list(cursor) == [] and cursor.address[1] == east.port
    client.shop.invoices.insert_one({})
    assert hidden.port not in {port for _, port in client.nodes}
    assert hidden.client.shop.invoices.count_documents({}) == 1
    listed = json.loads(underway("status", "--json", "--uri", members.uri).stdout)["members"]
    assert len(listed) == 3


def test_members_without_a_vote_hold_nothing_up(make_set):
    members = make_set(1)
    shop = members.client.shop
    shop.invoices.insert_many({"n": n} for n in range(100))
    for _ in range(2):
        remote = members.add_member()
        remote.start()
        member_command(members, "add", remote, "--votes", "0")
        assert remote.client.shop.invoices.count_documents({}) == 100
    assert [each["votes"] for each in configuration(members)["members"]] == [1, 0, 0]
    members.kill_all()
    members.members[0].start()

    wait_until(lambda: shop.invoices.create_index("n", unique=True))
    underway("migrate", "shop.invoices", "--to", "2", "--cluster-by", "n", "--uri", members.uri)
    shop.invoices.insert_one({"n": 100})
    members.start()
    wait_until(lambda: remote.client.shop.invoices.count_documents({}, hint="n_1") == 101)
    member_command(members, "set", remote, "--votes", "1")
    assert [each["voter"] for each in status(members.leader())["members"]] == [True, False, True]


def test_a_remote_site_makes_no_majority_until_it_is_forced(make_set):
    members = make_set(3)
    remote = members.leader()
    members.client.shop.invoices.insert_one({"_id": 1})
    member_command(members, "set", remote, "--votes", "0", "--hidden", "--tag", "site=far")
    wait_until(lambda: remote.role() == "follower", "it to hand over")
    for member in members.members:
        if member is not remote:
            member.kill()
    time.sleep(2)
    assert remote.role() != "leader"
    member_command(members, "force", remote, "--accept-data-loss")
    assert members.new_client().shop.invoices.delete_one({"_id": 1}).deleted_count == 1
    assert remote.hello()["tags"] == {"site": "far"}


def test_a_vote_that_the_set_needs_is_not_taken(make_set):
    members = make_set(3)
    frozen, needed = members.followers()
    frozen.pause()
    with pytest.raises(OperationFailure, match="would stop the set"):
        place(members, {needed: {"votes": 0, "priority": 0}})
    members.client.shop.invoices.insert_one({})


def test_settings_that_make_no_sense_change_nothing(make_set):
    members = make_set(3)
    follower, before = members.followers()[0], configuration(members)
    for fields in (
        *({"priority": priority} for priority in (-1, 1001, float("nan"), "high")),
        *({"tags": tags} for tags in ("east", {"zone": 1}, {"zone": "x" * 2000})),
        {"votes": 2},
        {"votes": 0},
        {"hidden": True},
        {"arbiterOnly": True},
    ):
        with pytest.raises(OperationFailure), pymongo.timeout(20):
            place(members, {follower: fields})
    with pytest.raises(OperationFailure, match="priority above 0"):
        place(members, {member: {"priority": 0} for member in members.members})
    assert configuration(members)["members"] == before["members"]


def test_an_addition_shows_its_progress_and_time_left(make_set):
    members = make_set(2, ["--copy-rate-mb", "4"])
    scans = members.client.shop.scans
    scans.create_index("n", unique=True)  # So that a new member copies the store.
    scans.insert_many({"n": n, "image": os.urandom(1 << 20)} for n in range(32))
    joiner = members.add_member()
    joiner.start()
    with ThreadPoolExecutor() as pool:
        adding = pool.submit(member_command, members, "add", joiner)
        wait_until(lambda: "secondsLeft" in status(joiner).get("catchUp", {}), "an estimate")
        assert "copying, " in adding.result().stderr


def test_rebooted_voters_that_wait_for_a_remote_site_name_a_step_that_works(make_set):
    """KB1347"""
    members = make_set(5)
    remote = members.followers()[:2]
    voters = [member for member in members.members if member not in remote]
    for member in remote:
        wait_until(lambda m=member: place(members, {m: {"votes": 0, "priority": 0}}))
    members.new_client(w=5).shop.c.insert_one({"_id": 1})
    members.kill_all()
    for member in voters:
        member.clear_mark()
        member.start()
    wait_until(lambda: "naming only the voters" in status(voters[0]).get("note", ""), "the step")
    for member in voters:
        member.kill()
        member.flags += ["--members", ",".join(voter.address for voter in voters)]
        member.start()
    assert members.leader().client.shop.c.distinct("_id") == [1]
