"""A set is forced while the member that holds its last writes has lost its log."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import pymongo
from harness import underway, wait_until
from replica_tools import reconfigure, status, write_padding


def start_survivors(holder, other):
    shutil.rmtree(holder.dir / "log")
    for member in (holder, other):
        member.start()
    for member in (holder, other):
        wait_until(lambda m=member: sum(each["health"] for each in status(m)["members"]) == 2)


def test_the_command_line_follows_it_once_it_is_forced_alone(make_set, tmp_path):
    members = make_set(3)
    holder, other = members.followers()
    members.new_client(w=3).shop.notes.insert_one({})
    wait_until(lambda: (holder.dir / "LOGGED").stat().st_size, "it to note its set")
    holder.stop()
    members.kill_all()
    start_survivors(holder, other)
    underway("member", "force", holder.address, "--accept-data-loss", "--uri", members.uri)
    # The one that was left out still lists it.
    uri = f"mongodb://{other.address}/?replicaSet={members.name}"
    underway("status", "--uri", uri)
    # It may hold writes that the force lost.
    for name, each in {"own": uri, "all": members.uri}.items():
        underway("backup", tmp_path / name, "--from", other.address, "--uri", each)


def test_it_saves_its_store_if_the_force_left_it_out(make_set):
    members = make_set(3)
    holder, other = members.followers()
    other.kill()
    wait_until(lambda: members.client.shop.notes.replace_one({"_id": 1}, {}, upsert=True))
    wait_until(holder.client.shop.notes.find_one)
    holder.stop()
    members.kill_all()
    shutil.rmtree(holder.dir / "log")
    other.start()
    wait_until(lambda: reconfigure(other, [other], force=True), "the force")
    holder.start()
    wait_until(lambda: reconfigure(other, [other, holder]), "the addition")
    holder.wait_until_serving()

    restored = make_set(1, start=False)
    saved = holder.dir / "damaged" / "left-out.no-log"
    underway("restore", saved, "--dir", restored.members[0].dir)
    assert restored.start().client.shop.notes.find_one() == {"_id": 1}


def test_it_stops_a_force_that_was_asked_before_it_ran(make_set):
    members = make_set(3)
    holder, other = members.followers()
    members.new_client(w=3).shop.notes.insert_one({})
    other.stop()
    wait_until(lambda: members.client.shop.notes.replace_one({"_id": 1}, {}, upsert=True))
    wait_until(lambda: holder.client.shop.notes.find_one({"_id": 1}))
    holder.stop()
    members.kill_all()
    shutil.rmtree(holder.dir / "log")
    other.start()
    with ThreadPoolExecutor(1) as pool:
        force = pool.submit(reconfigure, other, [holder, other], force=True, check=False)
        time.sleep(0.5)  # If the request is later still, the member that it asks refuses it.
        holder.start()
        wait_until(lambda: force.done() or "takes no part in the force" in holder.log())
        assert status(other)["term"] < 1 << 32
        members.kill_all()


def test_a_force_succeeds_though_its_sponsor_replays_a_set_without_itself(make_set):
    members = make_set(3)
    sponsor = members.followers()[0]
    underway("member", "remove", sponsor.address, "--uri", members.uri)
    write_padding(members, 12)
    underway("member", "add", sponsor.address, "--uri", members.uri)
    members.wait_until_caught_up()
    members.kill_all()
    other = next(each for each in members.members if each is not sponsor)
    shutil.rmtree(sponsor.dir / "store")
    start_survivors(sponsor, other)
    names = (sponsor.address, other.address)
    underway("member", "force", *names, "--accept-data-loss", "--uri", members.uri)


def test_a_force_is_refused_though_a_deposed_leaders_log_is_longer(make_set):
    members = make_set(3)
    members.new_client(w=3).shop.notes.insert_one({})
    deposed, (holder, lost) = members.leader(), members.followers()
    holder.stop()
    notes = deposed.new_client(retryWrites=False).shop.notes

    def insert():
        with pymongo.timeout(2):
            notes.insert_one({})

    with ThreadPoolExecutor(40) as pool:
        lost.kill()
        for _ in range(40):
            pool.submit(insert)
    deposed.kill()
    for member in (holder, lost):
        member.start()
    wait_until(lambda: members.client.shop.notes.replace_one({"_id": 1}, {}, upsert=True))
    wait_until(lambda: holder.client.shop.notes.find_one({"_id": 1}))
    holder.stop()
    lost.kill()
    shutil.rmtree(holder.dir / "log")
    for member in (deposed, holder):
        member.start()
    wait_until(lambda: sum(each["health"] for each in status(holder)["members"]) == 2)
    reply = reconfigure(holder, [deposed, holder], force=True, check=False)
    assert "logs end by" not in reply.get("errmsg", ""), "the deposed leader's tail was too short"
    assert "has lost its log" in reply.get("errmsg", "")


def test_a_force_that_loses_nothing_is_accepted_after_a_kill(make_set):
    members = make_set(3)
    logless, full = members.followers()
    members.new_client(w=3).shop.notes.insert_one({"_id": "flushed"})
    underway("backup", members.root / "flush", "--from", logless.address, "--uri", members.uri)
    logless.kill()
    (logless.dir / "store" / "TERM").unlink(missing_ok=True)  # No note beside it may be needed.
    wait_until(lambda: members.client.shop.notes.replace_one({"_id": "later"}, {}, upsert=True))
    members.kill_all()
    shutil.rmtree(full.dir / "store")  # As after a crash, it has applied less than its log holds.
    start_survivors(logless, full)
    reconfigure(full, [full, logless], force=True)
    assert wait_until(lambda: members.new_client().shop.notes.distinct("_id")) == [
        "flushed",
        "later",
    ]
