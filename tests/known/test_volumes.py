"""A store from a snapshot meets a log that it does not belong to."""

import shutil

from harness import underway, wait_until
from known_bugs import known_bug
from replica_tools import status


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
