"""A member without a vote, which the voters' `--members` do not name, outlives the voters."""

import pytest
from harness import underway, wait_until
from pymongo.errors import ExecutionTimeout
from replica_tools import assert_refuses_reads, await_note, reconfigure, status


@pytest.fixture
def members(make_set):
    members = make_set(3)
    voters = list(members.members)
    remote = members.add_member()
    for voter in voters:
        voter.flags += ["--members", ",".join(each.address for each in voters)]
    remote.start()
    underway("member", "add", remote.address, "--votes", "0", "--uri", members.uri)
    members.new_client(w=4).shop.invoices.insert_one({"_id": "kept"})
    return members


def test_emptied_voters_found_no_second_set(members):
    *voters, remote = members.members
    members.kill_together(voters)
    for voter in voters:
        voter.wipe()
        voter.start()
        await_note(voter, f"data is still on {remote.address}")
    assert {status(voter)["setId"] for voter in voters} == {""}
    wait_until(lambda: reconfigure(remote, members.members, force=True), "the force")
    assert wait_until(voters[0].client.shop.invoices.find_one) == {"_id": "kept"}


def test_a_set_that_was_founded_out_of_its_reach_names_it_and_leaves_its_data(members):
    *voters, remote = members.members
    uri = f"mongodb://{voters[0].address}/?replicaSet={members.name}"
    members.kill_all()
    for voter in voters:
        voter.wipe()
        voter.start()
    wait_until(lambda: underway("status", "--uri", uri, check=False).returncode == 0, "a new set")
    remote.start()
    for voter in voters:
        await_note(voter, f"the earlier set's data is still on {remote.address}")
    await_note(remote, "belongs to another set")
    assert underway("status", "--uri", uri, check=False).returncode == 1
    with pytest.raises(ExecutionTimeout):
        reconfigure(members.leader(), members.members, maxTimeMS=2000)
    assert_refuses_reads(remote)

    members.kill_together(voters)
    for voter in voters:
        voter.wipe()
        voter.start()
        await_note(voter, "waiting for an operator")
    wait_until(lambda: reconfigure(remote, members.members, force=True), "the force")
    assert wait_until(voters[0].client.shop.invoices.find_one) == {"_id": "kept"}


def test_it_stops_serving_once_a_force_has_left_it_out(members):
    survivor, *lost, remote = members.members
    members.kill_together(lost)
    wait_until(lambda: reconfigure(survivor, [survivor], force=True), "the force")
    await_note(remote, "the set was forced")
    assert_refuses_reads(remote)
