"""A set that is restored at the addresses of the one that it replaces."""

import shutil
import time

import pymongo
import pytest
from backup_tools import set_origin
from harness import underway, wait_until
from replica_tools import await_log, preload, reconfigure, status


def test_a_running_driver_accepts_the_leader_of_a_restored_set(make_set, tmp_path):
    replica_set = make_set(1)
    (member,) = replica_set.members
    invoices = replica_set.new_client().shop.invoices
    invoices.insert_one({"_id": "kept"})
    underway("backup", tmp_path / "backup", "--uri", replica_set.uri)
    member.restart()  # The next term.
    invoices.insert_one({"_id": "later"})

    member.kill()
    member.wipe()
    underway("restore", tmp_path / "backup", "--dir", member.dir)
    time.sleep(1)  # Foundings are told apart by the second.
    replica_set.start()
    with pymongo.timeout(30):
        invoices.insert_one({"_id": "new"})
    assert invoices.distinct("_id") == ["kept", "new"]


def test_a_restored_set_outranks_one_that_was_founded_with_a_fast_clock(make_set, tmp_path):
    replica_set = make_set(1, start=False)
    (member,) = replica_set.members
    preload(member, "fast_clock")
    replica_set.start().client.shop.invoices.insert_one({})
    underway("backup", tmp_path / "backup", "--uri", replica_set.uri)
    old = member.hello()["electionId"]

    member.kill()
    member.wipe()
    del member.env["LD_PRELOAD"]
    underway("restore", tmp_path / "backup", "--dir", member.dir)
    member.start()
    assert wait_until(lambda: member.hello().get("electionId")) > old


def test_a_second_restore_outranks_the_first(make_set, tmp_path):
    replica_set = make_set(1, start=False)
    (member,) = replica_set.members
    preload(member, "fast_clock")
    replica_set.start().client.shop.invoices.insert_one({})
    underway("backup", tmp_path / "backup", "--uri", replica_set.uri)
    del member.env["LD_PRELOAD"]

    def election():
        return wait_until(lambda: member.hello().get("electionId"))

    def restore():
        member.kill()
        member.wipe()
        underway("restore", tmp_path / "backup", "--dir", member.dir)
        member.start()
        return election()

    restore()
    member.restart()  # The next term.
    first = election()
    time.sleep(0.2)  # More ticks than there were terms.
    assert restore() > first


def test_a_survivors_backup_also_outranks_a_fast_clock(make_set, tmp_path):
    old = make_set(2, start=False)
    for member in old.members:
        preload(member, "fast_clock")
    old.start().client.shop.invoices.insert_one({})
    old.wait_until_caught_up()
    election = wait_until(lambda: old.leader().hello().get("electionId"))
    survivor = old.members[0]
    for member in old.members:
        member.stop()
    survivor.start()

    def backs_up():
        shutil.rmtree(tmp_path / "backup", ignore_errors=True)
        flags = ["--from", survivor.address, "--uri", old.uri]
        return underway("backup", tmp_path / "backup", *flags, check=False).returncode == 0

    wait_until(backs_up, "a backup")
    (member,) = make_set(1, start=False).members
    underway("restore", tmp_path / "backup", "--dir", member.dir)
    member.start()
    assert wait_until(lambda: member.hello().get("electionId")) > election


@pytest.mark.parametrize("same", [True, False])
def test_backups_of_one_position_form_a_set_only_if_they_are_of_one_set(make_set, tmp_path, same):
    old = make_set(1)
    old.client.shop.invoices.insert_one({"_id": "kept"})
    underway("backup", tmp_path / "backup", "--uri", old.uri)
    members = make_set(3, start=False)
    restored = members.members[:2]
    for member in restored:
        underway("restore", tmp_path / "backup", "--dir", member.dir)
    if not same:  # Two live sets cannot be held at one position.
        (restored[1].dir / "ORIGIN").write_text("set 0000000000000001 epoch 0\n0")
    for member in members.members:
        member.start()

    def verdict(member):
        stays_out = "from a backup" in status(member).get("note", "")
        return "stays out" if stays_out else member.role() and "joins"

    expected = {"joins"} if same else {"joins", "stays out"}
    wait_until(lambda: {verdict(member) for member in restored} == expected, str(expected))
    assert wait_until(lambda: members.client.shop.invoices.distinct("_id")) == ["kept"]


def test_a_first_start_that_was_cut_short_leaves_it_the_same_backup(make_set, tmp_path):
    old = make_set(1)
    old.client.shop.invoices.insert_one({"_id": "kept"})
    underway("backup", tmp_path / "backup", "--uri", old.uri)
    set_origin(tmp_path / "backup", None)  # As from a release before 0.5.
    members = make_set(2, start=False)
    for member in members.members:
        underway("restore", tmp_path / "backup", "--dir", member.dir)
    (member.dir / "install" / "store" / "LOCK").touch()  # The first thing that a start leaves.
    assert members.start().client.shop.invoices.distinct("_id") == ["kept"]
    assert not any((member.dir / "damaged").exists() for member in members.members)


def test_a_backup_over_a_direct_connection_asks_no_other_member(make_set, tmp_path):
    members = make_set(3)

    def back_up():
        shutil.rmtree(tmp_path / "backup", ignore_errors=True)
        leader = members.leader().address
        uri = f"mongodb://{leader}/?directConnection=true&serverSelectionTimeoutMS=2000"
        result = underway("backup", tmp_path / "backup", "--uri", uri, check=False)
        return result.returncode == 0 and (leader, result.stdout)

    leader, output = wait_until(back_up, "a backup")
    assert f"from {leader}," in output


def force_all(members):
    """Moves the set to the next epoch, with the same members."""
    everywhere = members.new_client(w=len(members.members))
    wait_until(lambda: everywhere.shop.other.insert_one({}))  # So each log knows of a commit.
    survivor = members.leader()
    members.kill_all()
    for member in members.members:
        if member is not survivor:
            member.wipe()
        member.start()
    wait_until(lambda: reconfigure(survivor, members.members, force=True), "the force")
    members.wait_until_healthy()


@pytest.mark.parametrize("others", ["young", "older than the backup", "forced"])
def test_a_restored_member_keeps_its_data_from_a_set_that_was_founded_without_it(
    make_set, tmp_path, others
):
    old = make_set(1)
    for number in range(30):
        old.client.shop.invoices.insert_one({"_id": number})
    underway("backup", tmp_path / "backup", "--uri", old.uri)

    members = make_set(3)
    if others == "older than the backup":
        for _ in range(60):
            wait_until(lambda: members.client.shop.other.insert_one({}))
    restored, *rest = members.members
    if others == "forced":
        force_all(members)
    restored.kill()
    restored.wipe()
    underway("restore", tmp_path / "backup", "--dir", restored.dir)

    for starts in (1, 2):
        restored.start()
        wait_until(lambda: restored.role() or "from a backup" in status(restored).get("note", ""))
        assert restored.role() is None
        await_log(restored, "was restored from a backup", starts)
        assert underway("status", "--uri", members.uri, check=False).returncode == 1
        restored.kill()

    restored.start()
    for member in rest:
        member.kill()
    for member in rest:
        member.wipe()
    members.start()
    for member in members.members:
        assert wait_until(lambda m=member: m.client.shop.invoices.count_documents({})) == 30


@pytest.mark.parametrize("forced", [False, True])
def test_a_member_that_is_restored_from_its_own_sets_backup_catches_up(make_set, tmp_path, forced):
    """Unless a force may have lost what the backup holds."""
    members = make_set(3)
    members.client.shop.invoices.insert_one({"_id": "early"})
    underway("backup", tmp_path / "backup", "--uri", members.uri)
    members.client.shop.invoices.insert_one({"_id": "late"})
    if forced:
        force_all(members)
    restored = members.followers()[0]
    restored.kill()
    restored.wipe()
    underway("restore", tmp_path / "backup", "--dir", restored.dir)
    restored.start()

    def verdict():
        stays_out = "from a backup" in status(restored).get("note", "")
        return "stays out" if stays_out else restored.role() and "joins"

    assert wait_until(verdict) == ("stays out" if forced else "joins")
    if not forced:
        assert wait_until(lambda: restored.client.shop.invoices.distinct("_id")) == [
            "early",
            "late",
        ]


def test_a_set_that_was_once_forced_can_be_restored_one_member_at_a_time(make_set, tmp_path):
    members = make_set(3)
    members.client.shop.invoices.insert_one({"_id": "kept"})
    underway("backup", tmp_path / "backup", "--uri", members.uri)
    force_all(members)
    restored, second, third = members.members
    restored.kill()
    restored.wipe()
    underway("restore", tmp_path / "backup", "--dir", restored.dir)
    second.kill()
    second.wipe()
    second.start()
    wait_until(lambda: status(second)["term"] >= 1 << 32, "the old set's term to be passed on")
    third.kill()
    third.wipe()
    members.start()
    assert wait_until(lambda: members.client.shop.invoices.distinct("_id")) == ["kept"]
