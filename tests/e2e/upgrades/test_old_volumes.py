"""A member meets a `store/` or a `log/` from before stores saved their history."""

import shutil

import pytest
from harness import clear_marks, wait_until
from old_directories import PORT, unpack
from old_volumes import old_member, volume
from replica_tools import reconfigure, status


def attach(store, member):
    shutil.rmtree(member.dir / "store")
    shutil.copytree(store, member.dir / "store")


def store_of_050(folder):
    """Nothing in it names its set or its log."""
    return unpack("format-2-release-0.5.0", folder) / "member0" / "store"


def run_and_write(members, names):
    """Returns a snapshot of the store."""
    (member,) = members.members
    member.clear_mark()
    clear_marks(PORT)
    members.start()
    notes = member.client.shop.written
    for name in names:
        notes.insert_one({"_id": name})
    member.stop()
    return shutil.copytree(member.dir / "store", members.root / f"after {names[-1]}")


def served(member):
    """What it holds once it has started, or None if it waits for an operator."""
    member.start()
    wait_until(lambda: member.role() or "an operator" in status(member).get("note", ""))
    names = member.role() and member.new_client().shop.written.distinct("_id")
    member.stop()
    return names


@pytest.mark.parametrize("damaged", [None, "log/ID", "store/LOGS"])
def test_an_upgrade_tells_a_store_of_an_undone_history_from_an_old_one(make_set, tmp_path, damaged):
    member = old_member(make_set, "later", tmp_path)
    attach(volume("undone", tmp_path) / "store", member)
    if damaged:
        (member.dir / damaged).write_text("damaged")
    assert served(member) is None
    if damaged != "log/ID":
        attach(volume("first", tmp_path) / "store", member)
        assert served(member) == list(range(50))


def test_a_store_that_an_upgraded_log_has_rebuilt_fits_it(make_set, tmp_path):
    member = old_member(make_set, "first", tmp_path)
    shutil.rmtree(member.dir / "store")
    run_and_write(member.set, [1])
    assert served(member) == [0, 1]


@pytest.mark.parametrize("founder", ["this release", "0.5.0"])
def test_a_store_without_a_history_is_not_replayed_onto(make_set, tmp_path, founder):
    if founder == "this release":
        (member,) = make_set(1, start=False).members
        run_and_write(member.set, [0])
    else:
        member = old_member(make_set, "first", tmp_path)
    own = run_and_write(member.set, range(1, 200))
    (member.dir / "log" / "ID").unlink(missing_ok=True)  # Release 0.5.0 writes none.
    attach(store_of_050(tmp_path), member)
    assert served(member) is None
    attach(own, member)
    assert served(member) == list(range(200))


@pytest.mark.parametrize("has_log", [True, False])
def test_a_force_does_not_prefer_a_store_that_names_no_set(make_set, tmp_path, has_log):
    members = make_set(3)
    members.new_client(w=3).shop.written.insert_one({"_id": "kept"})
    good, wrong, _ = members.members
    for member in members.members:
        member.stop()
    attach(store_of_050(tmp_path), wrong)
    if not has_log:
        shutil.rmtree(good.dir / "log")
    for member in (good, wrong):
        member.start()
    for member in (good, wrong):
        wait_until(lambda m=member: sum(each["health"] for each in status(m)["members"]) == 2)
        reply = reconfigure(member, [good, wrong], force=True, check=False)
        assert "nothing shows that its store is this set's" in reply.get("errmsg", "")
