"""Changes of members that meet a fault, or one another."""

import subprocess
from concurrent.futures import ThreadPoolExecutor

from harness import BINARY, underway, wait_until


def member_command(replica_set, *args):
    return underway("member", *args, "--uri", replica_set.uri, check=False, timeout=100)


def configuration(member):
    return member.client.admin.command("replSetGetConfig")["config"]


def hosts(member):
    return {each["host"] for each in configuration(member)["members"]}


def test_a_removal_ends_an_unfinished_addition_and_never_stops_the_set(make_set):
    replica_set = make_set(3)
    leader, (dead, live) = replica_set.leader(), replica_set.followers()
    founders = hosts(leader)
    mistyped = f"127.0.0.1:{replica_set.reserve_port()}"
    with ThreadPoolExecutor() as pool:
        adding = pool.submit(member_command, replica_set, "add", mistyped)
        wait_until(lambda: mistyped in hosts(leader), "the addition to begin")
        assert set(leader.hello()["hosts"]) == founders  # It could be another set's leader.
        assert member_command(replica_set, "remove", mistyped).returncode == 0
        assert "a later request has replaced it" in adding.result().stderr
    assert hosts(replica_set.leader()) == founders
    assert configuration(replica_set.leader())["version"] == 3

    dead.kill()
    refusal = member_command(replica_set, "remove", live.address)
    assert "would stop the set" in refusal.stderr
    assert dead.address in refusal.stderr
    replica_set.client.shop.invoices.insert_one({})


def test_an_addition_that_outlasts_its_leader_does_not_undo_a_later_removal(make_set):
    replica_set = make_set(3)
    leader, followers = replica_set.leader(), replica_set.followers()
    founders = hosts(leader)
    joiner = f"127.0.0.1:{replica_set.reserve_port()}"
    with ThreadPoolExecutor() as pool:
        adding = pool.submit(member_command, replica_set, "add", joiner)
        wait_until(lambda: all(joiner in hosts(each) for each in followers), "the addition")
        leader.pause()
        try:
            wait_until(lambda: "leader" in [each.role() for each in followers], "a successor")
            underway("member", "remove", joiner, "--uri", f"mongodb://{followers[0].address}")
        finally:
            leader.resume()
        assert "a later request may have replaced it" in adding.result().stderr
    assert hosts(replica_set.leader()) == founders
    assert configuration(replica_set.leader())["version"] == 3


def test_commands_that_run_at_once_succeed_only_if_they_hold(make_set):
    replica_set = make_set(5)
    leader, leavers = replica_set.leader(), replica_set.followers()[:2]
    with ThreadPoolExecutor() as pool:
        results = pool.map(lambda m: member_command(replica_set, "remove", m.address), leavers)
        results = list(results)
    removed = [result.returncode == 0 for result in results]
    assert not any("version must be greater" in result.stderr for result in results)
    assert any(removed)
    assert removed == [member.address not in hosts(leader) for member in leavers]


def test_a_joiner_that_never_answers_is_taken_out_and_fails_no_other_change(make_set):
    replica_set = make_set(3)
    leader, leaver = replica_set.leader(), replica_set.followers()[0]
    remaining = hosts(leader) - {leaver.address}
    mistyped = f"127.0.0.1:{replica_set.reserve_port()}"
    with subprocess.Popen([BINARY, "member", "add", mistyped, "--uri", replica_set.uri]) as adding:
        try:
            wait_until(lambda: mistyped in hosts(leader), "the addition to begin")
        finally:
            adding.kill()
    removal = member_command(replica_set, "remove", leaver.address)
    assert removal.returncode == 0, removal.stderr
    assert hosts(replica_set.leader()) == remaining
