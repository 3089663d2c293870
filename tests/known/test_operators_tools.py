"""Backups, repairs and commands that do not keep their promises."""

import random
import signal

from harness import underway, wait_until
from known_bugs import known_bug


@known_bug("KB1377", "update accepts a pipeline whose second run changes documents again")
def test_a_second_run_of_an_update_changes_nothing(shared_set, db):
    db.c.insert_many([{"discount": 5}, {}])
    words = [
        '{"discount.amount": {"$exists": false}}',
        '[{"$set": {"discount.amount": "$discount"}}]',
    ]
    states = []
    for _ in range(2):
        underway("update", db.c.full_name, *words, "--uri", shared_set.uri, check=False)
        states.append(list(db.c.find()))
    assert states[0] == states[1]


@known_bug("KB1426", "no checksum covers a backup's ORIGIN")
def test_a_restore_notices_a_damaged_origin(shared_set, tmp_path):
    underway("backup", tmp_path / "backup", "--uri", shared_set.uri)
    origin = tmp_path / "backup" / "ORIGIN"
    origin.write_text(origin.read_text().replace("\n1", "\n3"))
    assert (
        underway("restore", origin.parent, "--dir", tmp_path / "new", check=False).returncode == 1
    )


@known_bug("KB1222", "a damaged footer aborts the member at every start")
def test_a_damaged_footer_aborts_no_member(make_set):
    members = make_set(1)
    [member] = members.members
    members.client.shop.c.insert_many(
        {"pad": random.Random(n).randbytes(4000)} for n in range(3000)
    )
    member.stop()
    table = max(member.dir.rglob("*.sst"), key=lambda path: path.stat().st_size)
    with table.open("r+b") as file:
        file.seek(-48, 2)  # The size of the first block that the footer names.
        file.write(b"\xff" * 8)
    member.start(wait=False)
    wait_until(lambda: not member.running or "damage" in member.log(), "the member to notice")
    if not member.running:
        assert member.wait_for_exit() != -signal.SIGABRT
