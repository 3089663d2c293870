"""A member starts with a store or a log of another set."""

import shutil
import time

from harness import underway, wait_until
from known_bugs import known_bug
from replica_tools import reconfigure, status


@known_bug("KB451", "a store and a log of an earlier release are matched by position alone")
def test_an_earlier_releases_store_of_another_set_is_not_replayed_onto(make_set, tmp_path):
    members = make_set(1)
    (member,) = members.members
    members.client.shop.notes.insert_one({"_id": 0})
    underway("backup", tmp_path / "saved", "--uri", members.uri)
    members.client.shop.notes.insert_one({"_id": "undone"})
    member.stop()
    # Release 0.5.0 writes neither file, nor the log's ID.
    older = shutil.ignore_patterns("LOGS", "TERM")
    snapshot = shutil.copytree(member.dir / "store", members.root / "snapshot", ignore=older)
    member.wipe()
    underway("restore", tmp_path / "saved", "--dir", member.dir)
    notes = members.start().new_client().shop.notes
    for number in range(1, 50):
        notes.insert_one({"_id": number})
    member.stop()
    shutil.rmtree(member.dir / "store")
    snapshot.rename(member.dir / "store")
    (member.dir / "log" / "ID").unlink()
    member.start()
    wait_until(lambda: member.role() or "an operator" in status(member).get("note", ""))
    assert member.role() is None or notes.distinct("_id") == list(range(50))


@known_bug("KB456", "a force prefers another set's store that an earlier release wrote")
def test_a_force_does_not_prefer_an_earlier_releases_store_of_another_set(make_set):
    other, members = make_set(1), make_set(3)
    members.client.shop.notes.insert_one({"_id": "kept"})
    members.wait_until_caught_up()
    for number in range(200):
        other.client.shop.notes.insert_one({"_id": number})
    good, wrong, _ = members.members
    for member in other.members + members.members:
        member.stop()
    shutil.rmtree(wrong.dir / "store")
    older = shutil.ignore_patterns("LOGS", "TERM")
    shutil.copytree(other.members[0].dir / "store", wrong.dir / "store", ignore=older)
    for member in (good, wrong):
        member.start()
    wait_until(lambda: sum(each["health"] for each in status(wrong)["members"]) == 2)
    reply = reconfigure(wrong, [good, wrong], force=True, check=False)
    assert f"the store of {wrong.address} is of another set" in reply.get("errmsg", "")


@known_bug("KB500", "a forced set's log in an otherwise empty directory stops another set")
def test_a_forced_sets_log_in_an_empty_directory_does_not_stop_another_set(make_set):
    other, members = make_set(1), make_set(3)
    (stranger,) = other.members
    other.client.shop.notes.insert_one({})
    stranger.stop()
    shutil.rmtree(stranger.dir / "log")
    stranger.start()
    wait_until(lambda: reconfigure(stranger, [stranger], force=True), "the force")
    stranger.stop()

    leader, member = members.leader(), members.followers()[0]
    member.stop()
    for name in ("log", "store"):
        shutil.rmtree(member.dir / name)
    (member.dir / "LOGGED").unlink(missing_ok=True)
    shutil.copytree(stranger.dir / "log", member.dir / "log")
    member.start()
    until = time.monotonic() + 30
    while time.monotonic() < until:
        assert status(leader)["term"] < 1 << 32, "it takes itself for left out of a force"
        time.sleep(0.1)


@known_bug("KB535", "a store that 0.5.0 rebuilt makes its own log pass for another set's")
def test_a_store_that_an_earlier_release_rebuilt_fits_its_log(make_set):
    members = make_set(3)
    members.client.shop.notes.insert_one({})
    members.wait_until_caught_up()
    member = members.followers()[0]
    member.stop()
    for name in ("LOGS", "TERM"):  # Release 0.5.0 writes neither, and leaves the log's ID.
        (member.dir / "store" / name).unlink(missing_ok=True)
    member.start()
    member.wait_until_serving()
    assert "does not fit the log" not in member.log()
