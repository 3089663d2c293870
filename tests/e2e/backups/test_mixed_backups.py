"""Logs that begin at one position match, so members must compare what their stores began as."""

import contextlib
import json
import shutil

import pymongo
import pytest
from backup_tools import set_origin
from harness import underway, wait_until
from pymongo.errors import PyMongoError
from relay import relay, reply_to
from replica_tools import reconfigure, status


def back_up(replica_set, path, *flags):
    """Returns the backup's position, or None if it failed."""
    shutil.rmtree(path, ignore_errors=True)
    result = underway("backup", path, "--json", "--uri", replica_set.uri, *flags, check=False)
    return json.loads(result.stdout)["position"] if result.returncode == 0 else None


@pytest.fixture
def backups(make_set, tmp_path):
    """Of two sets, at one position. Each has one invoice, with the backup's name."""
    sets = {tmp_path / name: make_set(1) for name in "ab"}
    for path, each in sets.items():
        each.client.shop.invoices.insert_one({"_id": path.name})

    def level():
        positions = {each: back_up(each, path) for path, each in sets.items()}
        behind = min(positions, key=positions.get)
        if len(set(positions.values())) == 1:
            return True
        behind.client.shop.invoices.update_one({}, {"$inc": {"n": 1}})

    wait_until(level, "two backups at one position")
    for each in sets.values():
        each.kill_all()
    return list(sets)


def remove_origins(backups):
    """Releases before 0.5 wrote none."""
    for backup in backups:
        set_origin(backup, None)


def restore(members, backups):
    for member, backup in zip(members, backups, strict=True):
        underway("restore", backup, "--dir", member.dir)


def stays_out(member):
    return "from a backup" in status(member).get("note", "")


def assert_stays_out(member):
    wait_until(lambda: member.role() or stays_out(member), f"{member} to join or stay out")
    assert member.role() is None


def invoices(member):
    return wait_until(lambda: member.client.shop.invoices.distinct("_id"))


def founder_and_other(pair):
    other = wait_until(lambda: next(filter(stays_out, pair), None) or all(m.role() for m in pair))
    assert other in pair, "both serve"
    return pair[1 - pair.index(other)], other


def assert_kept(members, member, backup):
    members.kill_all()
    for each in members.members:
        if each is not member:
            each.wipe()
    members.start()
    assert [invoices(each) for each in members.members] == [[backup.name]] * len(members.members)


@pytest.mark.parametrize("origins", [True, False])
def test_a_member_of_another_backup_stays_out_whoever_leads(make_set, backups, origins):
    if not origins:
        remove_origins(backups)
    members = make_set(3, start=False)
    *pair, empty = members.members
    restore(pair, backups)
    for member in members.members:
        member.start()
    founder, other = founder_and_other(pair)
    founder.wait_until_serving()
    empty.wait_until_serving()
    other.kill()

    def empty_leads():
        if founder.role() == "leader":
            founder.client.admin.command("replSetStepDown", 60)
        return empty.role() == "leader"

    wait_until(empty_leads)
    other.start()
    assert_stays_out(other)
    assert invoices(empty) == [backups[founder.index].name]
    assert_kept(members, other, backups[other.index])


def test_members_of_one_backup_without_an_origin_need_no_copy(make_set, tmp_path):
    members = make_set(2)
    members.client.shop.invoices.insert_one({"_id": "kept"})
    members.kill_all()
    survivor = members.members[0]
    survivor.start()
    wait_until(lambda: back_up(members, tmp_path / "backup", "--from", survivor.address))

    restored = make_set(2, start=False)
    restore(restored.members, [tmp_path / "backup"] * 2)
    for member in restored.start().members:
        assert invoices(member) == ["kept"]
        assert "copying the store" not in member.log()


@pytest.mark.parametrize("lost_logs", [1, 2])
def test_a_store_that_may_differ_from_the_founders_is_replaced(make_set, backups, lost_logs):
    remove_origins(backups)
    members = make_set(2, start=False)
    founder, other = members.members
    restore(members.members, backups)
    for member in members.members[:lost_logs]:
        member.start()
        status(member)
        member.stop()
        shutil.rmtree(member.dir / "log")
    for member in members.members:
        member.start()
    wait_until(lambda: all(each["health"] for each in status(founder)["members"]))
    refusal = reconfigure(founder, members.members, force=True, check=False)
    assert "is of another set" in refusal["errmsg"]
    reconfigure(founder, [founder], force=True)
    wait_until(lambda: reconfigure(founder, members.members), "the addition")
    members.wait_until_healthy()
    assert invoices(founder) == invoices(other) == ["a"]
    if lost_logs == 1:
        reader = make_set(1, start=False)
        restore(reader.members, [other.dir / "damaged" / "left-out.restored"])
        assert invoices(reader.start().members[0]) == ["b"]


def test_a_founding_that_never_committed_does_not_pass_for_another_sets(make_set, backups):
    members = make_set(2, start=False)
    restore(members.members, backups)
    for member in members.members:
        member.start()
    founder, _ = founder_and_other(members.members)
    members.kill_all()
    second = make_set(2)
    for _ in range(30):
        wait_until(lambda: second.client.shop.other.insert_one({}))
    founder.flags += ["--members", ",".join(each.address for each in [*second.members, founder])]
    founder.start()

    def added():
        leader = second.leader()
        with contextlib.suppress(PyMongoError), pymongo.timeout(2):  # It waits for the member.
            reconfigure(leader, [*second.members, founder])
        return len(status(leader)["members"]) == 3

    wait_until(added)
    assert_stays_out(founder)


def test_a_backup_that_a_force_overtakes_names_no_set(make_set, tmp_path):
    (member,) = make_set(1).members
    opened = []

    def answer(request, forward):
        reply = forward(request)
        if b"openCheckpoint" in request:
            opened.append(True)
        if opened and b"replSetGetStatus" in request:
            return reply_to(request, status(member) | {"term": 1 << 32})
        return reply

    with relay(member, answer) as address:
        underway("backup", tmp_path / "backup", "--uri", member.set.uri, "--from", address)
    assert (tmp_path / "backup" / "ORIGIN").read_text().startswith("\n")


def test_a_backup_asks_again_when_its_member_is_overloaded(make_set, tmp_path):
    (member,) = make_set(1).members
    member.client.shop.notes.insert_one({"_id": 1})
    why = "the member is overloaded: too many long requests are waiting"
    asked = []

    def answer(request, forward):
        if b"Checkpoint" in request:
            asked.append(request)
            if len(asked) % 2:
                return reply_to(request, {"ok": 0, "code": 262, "errmsg": why})
        return forward(request)

    with relay(member, answer) as address:
        underway("backup", tmp_path / "backup", "--uri", member.set.uri, "--from", address)
    assert not any((member.dir / "outgoing").iterdir())
    restored = make_set(1, start=False)
    underway("restore", tmp_path / "backup", "--dir", restored.members[0].dir)
    assert restored.start().client.shop.notes.find_one() == {"_id": 1}
