"""A change of members that would stop the set is refused, and one that fails changes nothing."""

import pytest
from cut_tools import cut_off, start
from harness import underway, wait_until
from job_tools import make_leader
from refusals import refused
from replica_tools import await_log, reconfigure
from replication.test_placement import configuration, member_command, place


def test_an_overlong_address_is_refused(make_set):
    members = make_set(1)
    config = configuration(members)
    config["version"] += 1
    host = f"127.0.0.1:{'0' * 300_000}{members.reserve_port()}"
    config["members"].append({"_id": 1, "host": host, "votes": 0, "priority": 0})
    with refused(naming="at most 255 bytes"):
        members.client.admin.command("replSetReconfig", config)


@pytest.mark.parametrize("bridge_leads", [False, True])
def test_the_only_bridge_is_not_removed(make_set, bridge_leads):
    members = start(make_set(3, start=False))
    near, (bridge, far) = members.leader(), members.followers()
    if bridge_leads:
        near, bridge = bridge, near
    cut_off(near, [far])
    await_log(far, f"the link with {near.address} is down")
    members.wait_until_healthy()
    with refused(naming="would stop the set"):
        reconfigure(members.leader(), [near, far])
    make_leader(members, bridge)
    wait_until(lambda: reconfigure(bridge, [near, bridge]), "the removal that mends it")
    wait_until(lambda: members.client.shop.invoices.insert_one({}))


def test_the_leader_is_not_hidden_while_nobody_can_take_over(make_set):
    members = make_set(3)
    leader, (passive, down) = members.leader(), members.followers()
    member_command(members, "set", passive, "--priority", "0")
    down.kill()
    with refused(naming="would stop the set"):
        place(members, {leader: {"priority": 0, "hidden": True}})
    members.client.shop.invoices.insert_one({})
    member_command(members, "set", passive, "--priority", "1")
    member_command(members, "set", leader, "--hidden")
    wait_until(lambda: passive.role() == "leader", "the handover")


def test_a_member_that_is_down_when_it_is_given_a_vote_stays_as_it_was(make_set):
    members = make_set(3)
    remote = members.add_member()
    remote.start()
    member_command(members, "add", remote, "--votes", "0", "--tag", "zone=far")
    before = configuration(members)["members"]
    remote.kill()
    flags = ["--votes", "1", "--uri", members.uri]
    result = underway("member", "set", remote.address, *flags, check=False)
    assert "stays a member without a vote" in result.stderr
    assert configuration(members)["members"] == before


def test_a_refused_step_down_waives_no_priority(make_set):
    members = make_set(3)
    preferred = members.leader()
    member_command(members, "set", preferred, "--priority", "2")
    with refused(naming="cannot hand leadership over"):
        preferred.client.admin.command("replSetStepDown", 3600, target="nobody")
    others = members.followers()
    preferred.pause()
    wait_until(lambda: any(other.role() == "leader" for other in others), "another leader")
    members.new_client().shop.invoices.insert_one({})
    preferred.resume()
    wait_until(preferred.client.shop.invoices.find_one, "it to follow")
    wait_until(lambda: preferred.role() == "leader", "the lead to return")
