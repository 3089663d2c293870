"""A set upgrades from the real binary of the last release, one member at a time."""

import functools
import itertools
import os
import random
import tempfile
import time
from pathlib import Path

import pytest
from archive_tools import Archive
from hammer import Hammer
from harness import BINARY, underway, wait_until
from job_tools import BY_FIRM, BY_SERIAL, BY_TAG, Invoices, make_leader
from replica_tools import SHORT_RETENTION, outrun_retention, status
from replication.test_placement import place
from transaction_tools import RawTransaction, insert

NO_SUCH_TRANSACTION = 251


def start_older_set(make_set, older, size, flags=()):
    members = make_set(size, flags, start=False)
    for member in members.members:
        member.binary = older
    return members.start()


def start_with(member, binary):
    """Starts the member and waits as the manual says to."""
    member.binary = binary
    member.set.start()
    assert os.path.samefile(f"/proc/{member.process.pid}/exe", binary)
    status = functools.partial(underway, "status", "--uri", member.set.uri, check=False)
    wait_until(lambda: status().returncode == 0, "`underway status` to succeed")


def set_version(members):
    """A backup is marked with it."""
    with tempfile.TemporaryDirectory() as backup:
        underway("backup", backup, "--from", members.leader().address, "--uri", members.uri)
        return int(Path(backup, "store", "VERSION").read_text().split()[1])


class Bank:
    """Transactions that move money and leave a receipt. The balances must follow from those."""

    ACCOUNTS = range(10)

    def __init__(self, members):
        self.set = members
        self.db = members.client.bank
        self.db.accounts.insert_many({"_id": number, "balance": 0} for number in self.ACCOUNTS)
        self.db.create_collection("receipts")
        self.numbers = itertools.count()
        self.acknowledged = []

    def transfer(self):
        number = next(self.numbers)
        payer, payee = random.Random(number).sample(self.ACCOUNTS, 2)

        def move(session):
            for account, amount in ((payer, -number), (payee, number)):
                change = {"$inc": {"balance": amount}}
                self.db.accounts.update_one({"_id": account}, change, session=session)
            receipt = {"_id": number, "payer": payer, "payee": payee}
            self.db.receipts.insert_one(receipt, session=session)

        with self.set.client.start_session() as session:
            session.with_transaction(move)
        self.acknowledged.append(number)

    def await_transfers(self):
        goal = len(self.acknowledged) + 5
        wait_until(lambda: len(self.acknowledged) >= goal, "more transfers")

    def check(self, member):
        receipts = list(member.client.bank.receipts.find())
        assert sorted(receipt["_id"] for receipt in receipts) == sorted(self.acknowledged)
        balances = dict.fromkeys(self.ACCOUNTS, 0)
        for receipt in receipts:
            balances[receipt["payer"]] -= receipt["_id"]
            balances[receipt["payee"]] += receipt["_id"]
        assert {d["_id"]: d["balance"] for d in member.client.bank.accounts.find()} == balances


def write_many_kinds(members, name):
    """Has the leader log many kinds of record, and requires that every member reads them alike."""
    db = members.new_client()[name]
    db.notes.insert_many({"_id": number, "n": 0, "text": "x" * 1000} for number in range(3000))
    db.notes.update_one({"_id": 0}, {"$set": {"text": "long " * 20_000}})
    db.notes.update_one({"_id": 0}, {"$inc": {"n": 7}})  # A patch in 0.6.1, and then an overlay.
    db.notes.update_many({}, {"$inc": {"n": 1}})  # It is logged in pieces.
    db.notes.find_one_and_replace({"_id": 1}, {"n": 100})
    db.notes.delete_many({"_id": {"$gte": 2000}})
    db.dropped.insert_one({})
    db.dropped.drop()
    members.wait_until_caught_up()
    expected = list(db.notes.find(sort=[("_id", 1)]))
    assert [note["n"] for note in expected] == [8, 100] + [1] * 1998
    for member in members.members:
        assert list(member.client[name].notes.find(sort=[("_id", 1)])) == expected
        assert member.client[name].list_collection_names() == ["notes"]


@pytest.mark.parametrize(("size", "end"), [(5, "stop"), (3, "kill")])
def test_an_upgrade_under_traffic_with_a_build_a_migration_and_transactions(
    make_set, older, size, end
):
    members = start_older_set(make_set, older, size)
    built, migrated, bank = Invoices(members, "built"), Invoices(members, "migrated"), Bank(members)
    members.client.test.create_collection("c")
    *followers, last = members.members

    def upgrade(member):
        progress = [job.on(member)["docsDone"] for job in jobs]
        getattr(member, end)()
        await_traffic()
        start_with(member, BINARY)
        for job, before in zip(jobs, progress, strict=True):
            now = job.on(member)
            assert now["phase"] == "scan" and now["docsDone"] >= before

    def await_traffic():
        built.await_writes(100)
        migrated.await_writes(100)
        bank.await_transfers()

    with built, migrated, Hammer(bank.transfer, threads=1):
        jobs = []
        for begin in (lambda: built.build(BY_FIRM, BY_TAG, BY_SERIAL), lambda: migrated.migrate(2)):
            jobs.append(begin())
            jobs[-1].hold(last, "scan", share=0.1)

        for member in followers:
            # The old leader commits a transaction that was open while the member upgraded.
            make_leader(members, last)
            spanning = RawTransaction()
            assert spanning.start(last, insert("c", f"before {member.index}"))["n"] == 1
            upgrade(member)
            assert spanning.run(last, insert("c", f"after {member.index}"))["n"] == 1
            assert spanning.commit(last)["ok"]

            for leader in (last, member):
                make_leader(members, leader)
                write_many_kinds(members, f"step{member.index}_leader{leader.index}")
                await_traffic()

        # The new release finds what the old leader committed, and none of what it left open.
        make_leader(members, last)
        committed, left_open = RawTransaction(), RawTransaction()
        assert committed.start(last, insert("c", "committed"))["n"] == 1
        assert committed.commit(last)["ok"]
        assert left_open.start(last, insert("c", "left open"))["n"] == 1
        upgrade(last)
        assert committed.commit(members.leader())["ok"]
        assert left_open.commit(members.leader())["code"] == NO_SUCH_TRANSACTION
        write_many_kinds(members, "upgraded")
        for job in jobs:
            job.await_end()
        await_traffic()

    members.kill_all()  # The logs hold both releases' records, and must replay.
    members.start()
    built.check(BY_FIRM, BY_TAG, BY_SERIAL)
    migrated.check()
    spanned = {f"{when} {member.index}" for when in ("before", "after") for member in followers}
    for member in members.members:
        assert migrated.format_on(member) == 2
        bank.check(member)
        assert set(member.client.test.c.distinct("_id")) == spanned | {"committed"}


def test_an_emptied_member_copies_the_older_release_and_can_go_back_to_it(make_set, older):
    members = start_older_set(make_set, older, 3, SHORT_RETENTION)
    invoices = Invoices(members)
    invoices.build(BY_FIRM, rate=0).await_end()
    upgraded, emptied = members.followers()

    def come_back_empty(binary):
        emptied.stop()
        emptied.wipe()
        invoices.write_batch()
        outrun_retention(members)
        copies = emptied.log().count("copying the store of")
        start_with(emptied, binary)
        assert emptied.log().count("copying the store of") > copies
        invoices.check(BY_FIRM)

    come_back_empty(BINARY)
    upgraded.stop()
    start_with(upgraded, BINARY)
    come_back_empty(older)


def test_an_older_member_applies_the_users_that_a_newer_leader_restores(make_set, older):
    members = start_older_set(make_set, older, 3)
    for name in "ab":
        members.client.shop.command("createUser", name, pwd="secret", roles=["read"])
    dump = list(members.client.admin.system.users.find())
    for member in members.members:  # The last of them raises the set version.
        member.stop()
        start_with(member, BINARY)
        make_leader(members, member)
        names = {f"{user['user']}{member.index}" for user in dump}
        users = [user | {"user": name} for user, name in zip(dump, names, strict=True)]
        member.client.admin.command("_mergeAuthzCollections", users=users, db="", drop=True)
        members.wait_until_caught_up()
        for each in members.members:
            assert {user["user"] for user in each.client.admin.system.users.find()} == names


@pytest.mark.timed
def test_an_old_member_without_a_vote_holds_the_set_version_until_it_is_away(make_set, older):
    """KB1644"""
    members = start_older_set(make_set, older, 3)
    *voters, remote = members.members
    wait_until(lambda: place(members, {remote: {"votes": 0, "priority": 0}}))
    for member in voters:
        member.stop()
        start_with(member, BINARY)
    for _ in range(4):  # A leader would raise the version within a tick.
        members.new_client(w=3).shop.c.insert_one({})
        assert set_version(members) == 8
        time.sleep(0.5)
    remote.kill()
    wait_until(lambda: set_version(members) == 9, "the set version to rise")


def test_a_member_of_0_6_0_is_refused_until_it_takes_the_step_that_is_named(
    make_set, older, release_0_6_0
):
    members = start_older_set(make_set, release_0_6_0, 3)
    members.new_client(w=3).shop.c.insert_one({"_id": "before"})
    skipping, *rest = members.members
    skipping.stop()
    skipping.binary = BINARY
    skipping.start()
    wait_until(lambda: "first takes every member to 0.6.1" in status(skipping).get("note", ""))
    wait_until(lambda: members.client.shop.c.replace_one({"_id": "beside"}, {}, upsert=True))
    assert skipping.role() is None
    for member in rest:
        member.stop()
        member.binary = older
        member.start()
    members.wait_until_healthy()
    members.new_client(w=3).shop.c.insert_one({"_id": "after"})
    assert skipping.client.shop.c.distinct("_id") == ["after", "before", "beside"]


def test_an_old_set_has_every_feature_at_once_though_a_member_stays_down(make_set, release_0_6_0):
    members = start_older_set(make_set, release_0_6_0, 3)
    members.new_client(w=3).shop.c.insert_one({})
    members.kill_all()
    for member in members.members[:2]:
        member.binary = BINARY
        member.start()
    shop = members.leader().client.shop
    shop.c.aggregate([{"$merge": "t"}], comment="runAsJob")
    assert shop.t.count_documents({}) == 1
    assert set_version(members) == 8


def test_a_stream_and_an_archive_go_on_through_the_upgrade(make_set, older, tmp_path):
    members = start_older_set(make_set, older, 3)
    notes = members.client.shop.notes
    notes.insert_one({"_id": -1})
    with notes.watch() as stream, Archive(tmp_path / "archive", members.uri) as archive:
        for member in members.members:
            member.stop()
            start_with(member, BINARY)
            notes.insert_one({"_id": member.index})
        members.client.shop.command("createUser", "a", pwd="secret", roles=[])
        copy = members.client.admin.system.users.find_one() | {"user": "b"}
        members.client.admin.command("_mergeAuthzCollections", users=[copy], db="", drop=True)
        assert [stream.next()["documentKey"]["_id"] for _ in range(3)] == [0, 1, 2]
        shop = archive.restore(make_set, archive.reach()).client.shop
    assert shop.notes.distinct("_id") == [-1, 0, 1, 2]
    assert [user["user"] for user in shop.command("usersInfo")["users"]] == ["b"]
