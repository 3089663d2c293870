"""A member is advertised only while it makes progress, and says so truthfully."""

import re
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import underway, wait_until
from job_tools import BY_FIRM, Invoices
from locked_set import key_flags
from pymongo import WriteConcern
from pymongo.errors import NotPrimaryError, OperationFailure
from raw_wire import ask
from replica_tools import SHORT_RETENTION, FaultyDisk, await_note, outrun_retention, status

ANY_MEMBER = {"$readPreference": {"mode": "secondaryPreferred"}}


def healthy(members):
    return underway("status", "--uri", members.uri, check=False).returncode == 0


def test_a_follower_with_a_hung_disk_is_left_out_and_keeps_no_read_waiting(make_set):
    members = make_set(3, start=False)
    disks = {member: FaultyDisk(member) for member in members.members}
    hung = members.start().followers()[0]
    disks[hung].fail("hang", "log")

    def write():
        # More than a member may apply ahead of its own sync.
        members.client.shop.padding.insert_many({"bytes": bytes(1 << 20)} for _ in range(8))

    wait_until(lambda: write() or hung.role() is None, "the follower to withdraw")
    await_note(hung, "far behind")
    assert not healthy(members)
    write()
    with members.client.start_session() as session:
        members.client.shop.invoices.insert_one({}, session=session)
        concern = {"afterClusterTime": session.operation_time}
    with pytest.raises(NotPrimaryError, match="behind"):
        hung.client.shop.command("find", "invoices", readConcern=concern)
    disks[hung].heal()
    wait_until(lambda: healthy(members), "the follower to return")


@pytest.mark.parametrize("fault, end", [("hang", "kill"), ("full", "stop")])
def test_a_member_applies_ahead_of_its_log_and_never_flushes_ahead(make_set, fault, end):
    members = make_set(3, start=False)
    disks = {member: FaultyDisk(member) for member in members.members}
    slow = members.start().followers()[0]
    invoices = Invoices(members, count=100)
    members.wait_until_caught_up()
    disks[slow].fail(fault, "log")
    invoices.write_batch()
    wait_until(lambda: status(slow)["applied"] >= status(members.leader())["applied"], "apply")
    invoices.collection.create_indexes([BY_FIRM])  # Its build asks every member for a flush.
    getattr(slow, end)()
    disks[slow].heal()
    members.start()
    invoices.check(BY_FIRM)
    assert "starts afresh" not in slow.log()


def test_a_copy_comes_from_a_member_that_has_migrated(make_set):
    members = make_set(3, SHORT_RETENTION)
    invoices = Invoices(members, count=3000)  # Too many to migrate in one step, before the limit.
    leader, (slow, wiped) = members.leader(), members.followers()
    members.wait_until_caught_up()
    slow.kill()
    job = invoices.migrate(2, rate=0)
    for member in members.running():
        job.await_phase(member, "done")
    job.limit(1)
    members.start()
    wiped.kill()
    wiped.wipe()
    outrun_retention(members)
    members.start()
    assert slow.client.shop.command("collStats", "invoices")["storageFormat"] == 1
    assert f"installed the store of {leader.address}" in wiped.log()
    assert wiped.client.shop.command("collStats", "invoices")["storageFormat"] == 2


def test_a_leader_that_stops_waits_for_followers_that_are_slow_to_answer(make_set):
    members = make_set(3)
    leader, followers = members.leader(), members.followers()
    for follower in followers:
        follower.pause()
    time.sleep(0.8)  # An election timeout, as on starved cores.
    with ThreadPoolExecutor(1) as pool:
        stopped = pool.submit(leader.stop)
        time.sleep(0.5)
        for follower in followers:
            follower.resume()
        stopped.result()
    assert re.findall(r"leader (127\S+?)\"", leader.log())[-1] != leader.address


def test_a_member_without_a_leader_withdraws_and_once_restarted_answers_nothing(make_set):
    members = make_set(3)
    members.client.shop.c.with_options(write_concern=WriteConcern(w=3)).insert_one({"_id": 1})
    alone = members.followers()[0]
    for member in set(members.members) - {alone}:
        member.pause()
    wait_until(lambda: alone.role() is None, "the follower to withdraw")
    assert ask(alone, {"find": "c"} | ANY_MEMBER, "shop")["cursor"]["firstBatch"] == [{"_id": 1}]
    alone.restart()
    await_note(alone, "waiting for")
    assert ask(alone, {"find": "c"} | ANY_MEMBER, "shop")["codeName"] == "NotPrimaryOrSecondary"


def test_a_member_with_another_key_fails_status_and_readyz(make_set, tmp_path):
    members = make_set(3, key_flags(tmp_path / "old"))
    wait_until(lambda: healthy(members), "a healthy set")
    odd, port = members.followers()[0], members.reserve_port()
    odd.stop()
    odd.flags = [*map(str, key_flags(tmp_path / "new")), "--http", f"127.0.0.1:{port}"]
    odd.start()
    await_note(odd, "different key file")
    assert not healthy(members)
    with pytest.raises(urllib.error.HTTPError, match="503"):
        urllib.request.urlopen(f"http://127.0.0.1:{port}/readyz")


def test_a_step_down_fails_without_a_successor_unless_it_is_forced(make_set):
    members = make_set(3, start=False)
    disks = {member: FaultyDisk(member) for member in members.members}
    leader = members.start().leader()
    members.wait_until_caught_up()
    time.sleep(0.5)
    for follower in members.followers():
        disks[follower].fail("hang", "log")  # They stand, and cannot sync a vote.
    with pytest.raises(OperationFailure, match="no member could take over"):
        leader.client.admin.command("replSetStepDown", 5)

    alone = make_set(1).leader()
    with pytest.raises(OperationFailure, match="cannot hand leadership over"):
        alone.client.admin.command("replSetStepDown", 5)
    term = alone.client.admin.command("replSetGetStatus")["term"]
    alone.client.admin.command("replSetStepDown", 5, force=True)
    wait_until(lambda: alone.client.admin.command("replSetGetStatus")["term"] > term, "a new term")
