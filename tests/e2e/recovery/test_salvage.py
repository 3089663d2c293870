"""A set whose members are all damaged gives a whole backup, if each document survives on one."""

import json
import os
import shutil

import pytest
from harness import underway, wait_until
from merge_tools import await_end, control, load, midway
from recovery.test_damage import SCANS, add_cold_scans, cold_table
from replica_tools import SHORT_RETENTION, await_log, outrun_retention, overwrite, segments


def rot(member, *fractions):
    table = cold_table(member)
    for fraction in fractions:
        overwrite(table, int(table.stat().st_size * fraction))


def contents(client):
    return {
        name: list(client.shop[name].find().sort("_id"))
        for name in client.shop.list_collection_names()
    }


def restore(make_set, backup):
    restored = make_set(1, start=False, name="restored")
    underway("restore", backup, "--dir", restored.members[0].dir)
    client = restored.start().client
    for name in client.shop.list_collection_names():
        assert client.shop.command("validate", name)["valid"]
    return client


def salvage(members, backup, *flags, check=True):
    directories = [member.dir for member in members]
    return underway("backup", backup, "--json", *flags, "--salvage", *directories, check=check)


def stop_all(members):
    for member in members.running():
        member.stop()


@pytest.fixture
def members(make_set):
    members = make_set(3)
    add_cold_scans(members)
    members.wait_until_caught_up()
    return members


def test_a_set_whose_members_have_different_damaged_blocks_gives_a_backup(
    members, make_set, tmp_path
):
    expected = contents(members.client)
    stop_all(members)
    members.start().wait_until_caught_up()
    for quarter, member in enumerate(members.members, 1):
        rot(member, quarter / 4)
    saved = json.loads(
        underway("backup", tmp_path / "saved", "--uri", members.uri, "--json").stdout
    )
    assert saved["salvaged"] and len(saved["damaged"]) == 3 and saved["lost"] == []
    assert contents(restore(make_set, tmp_path / "saved")) == expected


def test_a_backup_passes_over_damaged_members_to_a_whole_one(members, make_set, tmp_path):
    expected = contents(members.client)
    stop_all(members)
    members.start().wait_until_caught_up()
    leader, rotten = members.leader(), members.followers()
    for member in rotten:
        rot(member, 1 / 2)
    saved = json.loads(
        underway("backup", tmp_path / "saved", "--uri", members.uri, "--json").stdout
    )
    assert saved["from"] == leader.address and saved["damaged"]
    assert {path.name for path in (tmp_path / "saved").iterdir()} == {"ORIGIN", "manifest", "store"}
    assert contents(restore(make_set, tmp_path / "saved")) == expected


def change_every_scan(members, round):
    """With each kind of entry. A small change of a large scan is logged as an overlay."""
    client = members.client
    scans = client.shop.scans
    for i in range(round - 99, SCANS // 3, 2):
        scans.update_one({"_id": i}, {"$inc": {"n": 1}})
    scans.delete_many({"_id": {"$mod": [11, round]}})
    with client.start_session() as session, session.start_transaction():
        scans.update_many({"_id": {"$mod": [5, round]}}, {"$inc": {"firm": 1}}, session=session)
        client.shop.rounds.insert_one({"_id": round}, session=session)
    scans.update_many({"_id": {"$mod": [3, round]}}, {"$set": {"b": os.urandom(20_000)}})
    scans.insert_one({"_id": SCANS + round, "firm": 0})


def test_stopped_members_at_different_positions_give_every_write(make_set, tmp_path):
    members = make_set(3)
    members.client.shop.scans.insert_many(
        {"_id": -i, "firm": 2 * i, "b": os.urandom(70_000)} for i in range(1, 100)
    )
    add_cold_scans(members)
    members.client.shop.scans.create_index([("n", 1), ("firm", 1)])
    members.client.shop.scans.create_index("firm")
    first, second, third = members.members
    members.wait_until_caught_up()
    first.stop()
    stores = []
    for round, member in enumerate([second, third]):
        change_every_scan(members, round)
        members.wait_until_caught_up()
        member.stop()
        stores.append(shutil.copytree(member.dir / "store", tmp_path / f"store{round}"))
        member.start()
        member.wait_until_serving()
    change_every_scan(members, 2)  # It is only in the logs.
    expected = contents(members.client)
    members.kill_all()
    for member, store in zip([second, third], stores, strict=True):
        shutil.rmtree(member.dir / "store")
        store.rename(member.dir / "store")
    rot(first, *(i / 40 for i in range(1, 14)))
    rot(second, *(i / 40 for i in range(17, 27)))
    rot(third, *(i / 40 for i in range(30, 39)))

    done = salvage(members.members, tmp_path / "saved")
    saved = json.loads(done.stdout)
    assert saved["lost"] == [] and not saved["unconfirmed"] and "left out" not in done.stderr
    client = restore(make_set, tmp_path / "saved")
    assert contents(client) == expected
    assert len(client.shop.scans.index_information()) == 3


def test_a_store_that_was_set_aside_has_the_only_good_copy(make_set, tmp_path):
    members = make_set(3, flags=SHORT_RETENTION)
    outrun_retention(members)  # Otherwise the log alone would repair it.
    add_cold_scans(members)
    members.wait_until_caught_up()
    expected = contents(members.client)
    stop_all(members)
    members.start().wait_until_caught_up()
    early = members.followers()[0]
    for member in members.members:
        rot(member, 1 / 4 if member is early else 3 / 4)
    underway("backup", tmp_path / "no", "--uri", members.uri, "--from", early.address, check=False)
    await_log(early, "the store is damaged")
    wait_until(lambda: sum("Repair waits" in each.log() for each in members.members) >= 2)
    members.kill_all()
    salvage(members.members, tmp_path / "saved")
    assert contents(restore(make_set, tmp_path / "saved")) == expected


@pytest.mark.parametrize("harm", ["footer", "end", "gone", "manifest"])
def test_a_member_may_have_lost_a_whole_file(members, make_set, tmp_path, harm):
    expected = contents(members.client)
    stop_all(members)
    first, second, third = members.members
    table = cold_table(first)
    if harm == "footer":
        overwrite(table, table.stat().st_size - 53, 20)
    elif harm == "end":
        os.truncate(table, table.stat().st_size // 2)
    elif harm == "gone":
        table.unlink()
    else:
        overwrite(next(table.parent.glob("MANIFEST-*")), 10)
    rot(second, 1 / 4)
    rot(third, 3 / 4)
    salvage(members.members, tmp_path / "saved")
    assert contents(restore(make_set, tmp_path / "saved")) == expected


def test_a_loss_takes_consent_and_brings_no_old_version_back(members, make_set, tmp_path):
    marker = os.urandom(3000)
    members.client.shop.scans.update_one({"_id": 7}, {"$set": {"b": marker}})
    expected = contents(members.client)
    members.wait_until_caught_up()
    stop_all(members)
    for member in members.members:
        for table in (member.dir / "store").glob("*/*.sst"):
            if (offset := table.read_bytes().find(marker[1000:1032])) >= 0:
                overwrite(table, offset)
    refused = salvage(members.members, tmp_path / "saved", check=False)
    assert refused.returncode == 1 and f"1 of the {SCANS} documents of shop.scans" in refused.stderr
    assert not any((tmp_path / "saved").iterdir())
    salvage(members.members, tmp_path / "saved", "--accept-data-loss")
    del expected["scans"][7]
    assert contents(restore(make_set, tmp_path / "saved")) == expected


@pytest.mark.parametrize("harm", ["damaged", "gone"])
def test_stores_that_are_ahead_of_every_log_are_used_with_consent(make_set, tmp_path, harm):
    members = make_set(1)
    (member,) = members.members
    members.client.shop.notes.insert_one({"_id": "the first note"})
    add_cold_scans(members)
    expected = contents(members.client)
    member.stop()
    if harm == "gone":
        shutil.rmtree(member.dir / "log")
    else:
        segment = segments(member)[-1]
        overwrite(segment, segment.read_bytes().index(b"the first note"), 1)
    twin = member.copy_dir()
    table = cold_table(member)
    overwrite(twin / table.relative_to(member.dir), table.stat().st_size // 4)
    rot(member, 3 / 4)
    assert "ahead of every log" in salvage([member], tmp_path / "saved", check=False).stderr
    underway("backup", tmp_path / "saved", "--accept-data-loss", "--salvage", member.dir, twin)
    assert contents(restore(make_set, tmp_path / "saved")) == expected


def test_it_refuses_running_members_too_few_and_two_sets(members, make_set, tmp_path):
    def refusal(chosen):
        refused = salvage(chosen, tmp_path / "saved", check=False)
        assert refused.returncode == 1
        return refused.stderr

    assert "in use" in refusal(members.members)
    other = make_set(1, name="other")
    stop_all(other)
    stop_all(members)
    assert "only 2 of the 3 voters" in refusal(members.members[:2])  # One of them may be old.
    assert "not all of one set" in refusal(members.members + other.members)


def test_a_job_whose_statement_is_lost_ends_and_holds_up_no_other(make_set, tmp_path):
    """KB1643"""
    members = make_set(1)
    [member] = members.members
    db = members.client.shop
    load(db)
    # It fills blocks of its own, before that of the job's progress.
    large = {"$match": {"pad": {"$ne": os.urandom(1 << 20)}}}
    with midway(db, [large, {"$merge": "t"}]) as (job, _):
        control(db, job, "pause")
        member.stop()
    tables = (member.dir / "store").rglob("*.sst")
    [table] = [path for path in tables if large["$match"]["pad"]["$ne"][-64:] in path.read_bytes()]
    overwrite(table, table.read_bytes().index(large["$match"]["pad"]["$ne"][-64:]))
    shutil.rmtree(member.dir / "log")
    salvage([member], tmp_path / "saved", "--accept-data-loss")

    db = restore(make_set, tmp_path / "saved").shop
    ended = await_end(db)
    assert ended["phase"] == "aborted" and "lost the job's statement" in ended["error"]
    db.c.aggregate([{"$merge": "t"}], comment="runAsJob")
    assert db.t.count_documents({}) == db.c.count_documents({})
