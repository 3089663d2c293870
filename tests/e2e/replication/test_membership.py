"""Adding, removing and replacing members, handing leadership over, and forcing a set."""

import re

import pymongo
import pytest
from harness import underway, wait_until
from job_tools import BY_FIRM, Invoices, make_leader
from pymongo.errors import DuplicateKeyError, OperationFailure
from replica_tools import (
    SHORT_RETENTION,
    assert_refuses_reads,
    await_log,
    await_note,
    outrun_retention,
    reconfigure,
    status,
)


def voters(member):
    return {each["name"] for each in status(member)["members"] if each["voter"]}


def change_to(members, wanted):
    wait_until(lambda: reconfigure(members.leader(), wanted), "the change of membership")
    for member in wanted:
        wait_until(lambda m=member: voters(m) == {each.address for each in wanted}, "its news")


def retire(members, member):
    wait_until(lambda: status(member)["myState"] == 10, f"{member} to learn of its removal")
    assert_refuses_reads(member)
    member.stop()


def test_five_members_become_seven_and_five_again_during_a_build(make_set):
    members = make_set(5, flags=SHORT_RETENTION)
    five = list(members.members)
    with Invoices(members) as invoices:
        job = invoices.build(BY_FIRM, rate=100)
        outrun_retention(members)
        joiners = [members.add_member(), members.add_member()]
        for joiner in joiners:
            joiner.start()
        change_to(members, members.members)
        for member in five[:3]:
            member.kill()
        invoices.await_writes(500)  # Only a set of seven has a majority now.
        members.start()
        change_to(members, five)
        for joiner in joiners:
            retire(members, joiner)
        job.await_end()
    invoices.check(BY_FIRM)


@pytest.mark.parametrize("old", ["leader", "dead"])
def test_a_member_is_replaced(make_set, old):
    members = make_set(3)
    with Invoices(members, count=500) as invoices:
        leaver = members.leader()
        if old == "dead":
            leaver.kill()
        joiner = members.add_member()
        wanted = [member for member in members.members if member is not leaver]
        joiner.start()
        for member in members.running()[:-1]:
            member.stop()
            member.start()  # Now its --members names the new one.
            member.wait_until_serving()
        if old == "leader":
            make_leader(members, leaver)
        change_to(members, wanted)
        if old == "leader":
            retire(members, leaver)
        invoices.await_writes(500)
    invoices.check()


def name_members(member, named):
    member.flags = ["--members", ",".join(each.address for each in named)]


def change(members, verb, member):
    underway("member", verb, member.address, "--uri", members.uri)


def leave_one_without_a_unique_index(members):
    """Nobody builds it from here on. Returns the follower that lacks it."""
    db = members.client.shop
    db.c.insert_many({"a": i} for i in range(3000))
    members.wait_until_caught_up()
    late = members.followers()[0]
    late.stop()
    index = {"key": {"a": 1}, "unique": True}
    job = db.command("createIndexes", "c", indexes=[index])["jobId"]
    members.client.admin.command("controlJob", job, action="pause")
    late.start()
    members.wait_until_caught_up()
    return late


def test_a_set_that_grows_keeps_a_unique_index_on_a_majority(make_set):
    members = make_set(3)
    leave_one_without_a_unique_index(members)
    joiner = members.add_member()
    joiner.start()
    change_to(members, members.members)
    joiner.wait_until_serving()
    assert "a_1" in wait_until(joiner.client.shop.c.index_information)


def test_inserts_go_on_when_the_leader_dies_after_a_follower_was_wiped(make_set):
    members = make_set(3)
    late = leave_one_without_a_unique_index(members)
    leader = members.leader()
    [wiped] = set(members.members) - {leader, late}
    wiped.stop()
    wiped.wipe()
    wiped.start()
    wiped.wait_until_serving()
    leader.kill()
    collection = members.client.shop.c

    def insert():
        with pymongo.timeout(10):
            return collection.replace_one({"_id": "new"}, {"a": -1}, upsert=True)

    wait_until(insert, "an insert")
    with pytest.raises(DuplicateKeyError):
        collection.insert_one({"a": 7})


def test_a_holder_of_a_unique_index_copies_nothing_after_a_reboot(make_set):
    members = make_set(3)
    late = leave_one_without_a_unique_index(members)
    holder, rebooted = (member for member in members.members if member is not late)
    rebooted.stop()
    rebooted.clear_mark()
    copies = rebooted.log().count("copying the store")
    wait_until(lambda: members.client.shop.other.insert_one({}), "a write")
    holder.stop()
    holder.start()
    wait_until(lambda: holder.role() == "leader", "the only holder to lead")
    members.start()
    assert rebooted.log().count("copying the store") == copies


def test_a_member_of_seven_is_replaced_by_an_add_and_a_remove(make_set):
    members = make_set(7)
    leaver = members.followers()[0]
    joiner = members.add_member()
    wanted = [member for member in members.members if member is not leaver]
    name_members(joiner, wanted)
    joiner.start()
    change(members, "add", joiner)
    assert len(voters(members.leader())) == 8
    members.client.shop.c.insert_one({})
    change(members, "remove", leaver)
    assert voters(members.leader()) == {member.address for member in wanted}


def test_a_dead_leader_is_replaced_after_an_earlier_replacement(make_set):
    members = make_set(3)
    gone = []

    def replace(leaver):
        joiner = members.add_member()
        gone.append(leaver)
        for member in members.members:
            name_members(member, [each for each in members.members if each not in gone])
        joiner.start()
        change(members, "add", joiner)
        change(members, "remove", leaver)

    first, second = members.followers()
    old = members.leader()
    replace(first)
    first.stop()
    for member in (second, old):
        member.restart()  # With the new --members.
        member.wait_until_serving()
    make_leader(members, old)
    members.client.shop.c.insert_one({})
    members.wait_until_caught_up()
    old.kill()
    members.leader()
    replace(old)
    assert voters(members.leader()) == {member.address for member in members.running()}


def test_a_change_that_could_found_a_second_set_is_refused(make_set):
    members = make_set(1)
    founder = members.leader()
    members.add_member().start()
    with pytest.raises(OperationFailure, match="restart it with --members"):
        reconfigure(founder, members.members)
    assert voters(founder) == {founder.address}


def test_a_backup_from_before_the_set_grew_does_not_serve_alone(make_set):
    members = make_set(1)
    founder = members.leader()
    founder.stop()
    backup = founder.copy_dir()
    joiners = [members.add_member(), members.add_member()]
    for member in members.members:
        member.start()
    change_to(members, members.members)
    members.client.shop.notes.insert_one({"_id": "after"})

    for joiner in joiners:
        joiner.pause()
    founder.kill()
    founder.restore_dir(backup)
    founder.start()
    await_log(founder, "this disk may be from before they joined")
    assert set(status(founder)["waitingFor"]) == {joiner.address for joiner in joiners}
    assert_refuses_reads(founder)
    for joiner in joiners:
        joiner.resume()
    founder.wait_until_serving()
    assert wait_until(lambda: list(founder.client.shop.notes.find())) == [{"_id": "after"}]


def test_a_dead_member_of_four_is_replaced(make_set):
    members = make_set(4)
    leaver = members.followers()[0]
    leaver.kill()
    members.add_member().start()
    change_to(members, members.running())


def test_sigterm_hands_leadership_over_first(make_set):
    members = make_set(5)
    with Invoices(members, count=500) as invoices:
        for _ in range(3):
            old = members.leader()
            logged = len(old.log())
            old.stop()
            successors = re.findall(r"leader (127\S+?)\"", old.log()[logged:])
            assert successors and successors[-1] != old.address
            invoices.await_writes(100)
            members.start()
    invoices.check()


def test_a_forced_set_serves_and_its_old_members_drop_what_it_lost(make_set):
    members = make_set(3)
    invoices = Invoices(members, count=500)
    members.wait_until_caught_up()
    survivor = members.followers()[0]
    with pytest.raises(OperationFailure, match="needs no force"):
        reconfigure(survivor, [survivor], force=True)
    survivor.kill()
    members.client.shop.lost.insert_many({"n": n} for n in range(10))
    members.wait_until_caught_up()
    for member in members.running():
        member.stop()
    survivor.start()
    await_note(survivor, "force the set")
    reconfigure(survivor, [survivor], force=True)
    invoices.write_batch()

    for member in set(members.members) - {survivor}:
        member.start()
    change_to(members, members.members)
    invoices.check()
    for member in members.members:
        assert member.client.shop.lost.count_documents({}) == 0


def test_a_majority_that_was_left_out_stops_serving_when_it_reaches_the_forced_set(make_set):
    members = make_set(3)
    invoices = Invoices(members, count=100)
    members.wait_until_caught_up()
    survivor = members.followers()[0]
    left_out = [member for member in members.members if member is not survivor]
    for member in left_out:
        member.kill()
    wait_until(lambda: reconfigure(survivor, [survivor], force=True), "the force")

    survivor.pause()
    for member in left_out:
        member.start()
    assert members.leader() in left_out
    survivor.resume()
    for member in left_out:
        await_note(member, "the set was forced")
        assert_refuses_reads(member)
    assert members.leader() is survivor
    change_to(members, members.members)
    invoices.check()
