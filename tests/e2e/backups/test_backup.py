"""A backup is one snapshot of a live set, and founds a new one."""

import json
import shutil
import threading

import pytest
from harness import underway, wait_until
from locked_set import make_locked_set, root_uri


def test_a_backup_taken_during_a_build_and_writes_founds_a_new_set(make_set, tmp_path):
    old = make_set(3)
    db = old.client.shop
    db.invoices.insert_many([{"_id": i, "firm": i % 50, "round": 0} for i in range(3000)])
    db.invoices.create_index("firm")
    db.command(
        "createIndexes",
        "invoices",
        indexes=[{"key": {"round": 1}, "name": "round"}],
        docsPerSecond=20,
        wait=False,
    )
    rounds, stop = [0], threading.Event()

    def write():
        while not stop.is_set():
            db.invoices.update_many({}, {"$inc": {"round": 1}})
            rounds[0] += 1

    writer = threading.Thread(target=write)
    writer.start()
    try:
        wait_until(lambda: rounds[0] >= 3, "some writes")
        acknowledged = rounds[0]
        saved = underway("backup", tmp_path / "saved", "--uri", old.uri, "--json")
    finally:
        stop.set()
        writer.join()
    assert json.loads(saved.stdout)["from"] != old.leader().address
    assert all(path.stat().st_mode & 0o077 == 0 for path in (tmp_path / "saved").rglob("*"))
    (job,) = old.leader().jobs()

    new = make_set(3, start=False, name="restored")
    for member in new.members[:2]:  # The third copies them.
        underway("restore", tmp_path / "saved", "--dir", member.dir)
    new.start()
    db = new.client.shop
    (only_round,) = db.invoices.distinct("round")
    assert only_round >= acknowledged
    assert db.invoices.count_documents({"firm": 7}) == 60

    new.client.admin.command("controlJob", job["id"], action="limit", docsPerSecond=0)
    db.invoices.insert_one({"firm": 7, "round": -1})
    for member in new.members:
        wait_until(lambda member=member: not member.jobs(), "the build to end")
        report = member.client.shop.command("validate", "invoices")
        assert report["valid"] and set(report["keysPerIndex"]) == {"_id_", "firm_1", "round"}


def test_one_restored_member_gives_a_locked_set_its_documents_and_users(make_set, tmp_path):
    old = make_locked_set(make_set, tmp_path, 1)
    old.client.shop.invoices.insert_many({"_id": i} for i in range(100))
    underway("backup", tmp_path / "backup", "--uri", root_uri(old))
    new = make_set(3, old.flags, start=False, client_options=old.client_options)
    underway("restore", tmp_path / "backup", "--dir", new.members[1].dir)
    for member in new.members:
        member.start()
    wait_until(lambda: underway("status", "--uri", root_uri(new), check=False).returncode == 0)
    assert [m.client.shop.invoices.count_documents({}) for m in new.members] == [100] * 3


def flip_a_byte(backup):
    table = max((backup / "store").rglob("*.sst"), key=lambda path: path.stat().st_size)
    data = bytearray(table.read_bytes())
    data[len(data) // 2] ^= 1
    table.write_bytes(data)


def make_a_table_unreadable(backup):
    table = next((backup / "store").rglob("*.sst"))
    table.unlink()
    table.mkdir()


@pytest.mark.parametrize(
    "harm, message",
    [
        (flip_a_byte, "is damaged"),
        (make_a_table_unreadable, "cannot read"),
        (lambda backup: (backup / "manifest").unlink(), "not a finished backup"),
        (lambda backup: next((backup / "store").rglob("*.sst")).unlink(), "No such file"),
    ],
)
def test_a_harmed_backup_is_refused(shared_set, db, tmp_path, harm, message):
    db.c.insert_one({})
    underway("backup", tmp_path / "saved", "--uri", shared_set.uri)
    harm(tmp_path / "saved")
    refused = underway("restore", tmp_path / "saved", "--dir", tmp_path / "new", check=False)
    assert refused.returncode == 1 and message in refused.stderr
    assert not (tmp_path / "new").exists()


def test_neither_command_overwrites_anything(shared_set, tmp_path):
    (tmp_path / "used").mkdir()
    (tmp_path / "used" / "mine").write_text("kept")
    underway("backup", tmp_path / "saved", "--uri", shared_set.uri)
    for command in (
        ["backup", tmp_path / "used", "--uri", shared_set.uri],
        ["restore", tmp_path / "saved", "--dir", tmp_path / "used"],
    ):
        assert underway(*command, check=False).returncode == 1
        assert [path.name for path in (tmp_path / "used").iterdir()] == ["mine"]


def test_a_backup_from_a_lagging_follower_has_every_acknowledged_write(make_set, tmp_path):
    members = make_set(3)
    late = members.followers()[0]
    late.pause()
    for _ in range(10):
        members.client.shop.c.insert_many({"memo": "x" * 1000} for _ in range(3000))
    waking = threading.Timer(0.1, late.resume)
    waking.start()

    def backs_up():
        """The follower may refuse, or say that it has yet to hear from the leader."""
        shutil.rmtree(tmp_path / "saved", ignore_errors=True)
        flags = ["--from", late.address, "--uri", members.uri, "--json"]
        saved = underway("backup", tmp_path / "saved", *flags, check=False)
        return saved.returncode == 0 and not json.loads(saved.stdout)["unconfirmed"]

    wait_until(backs_up, "a backup")
    waking.join()

    new = make_set(1, start=False, name="restored")
    underway("restore", tmp_path / "saved", "--dir", new.members[0].dir)
    assert new.start().client.shop.c.count_documents({}) == 30_000
