"""Damage that the other members could repair, and that stays."""

from harness import underway, wait_until
from known_bugs import known_bug
from recovery.test_damage import add_cold_scans, cold_table
from replica_tools import overwrite


@known_bug("KB37", "a backup needs one member without any damaged block")
def test_a_set_whose_members_have_different_damaged_blocks_gives_a_backup(make_set, tmp_path):
    members = make_set(3)
    add_cold_scans(members)
    for member in members.members:
        member.stop()
    members.start().wait_until_caught_up()
    for quarter, member in enumerate(members.members, 1):
        table = cold_table(member)
        overwrite(table, table.stat().st_size * quarter // 4)
    backup = ["backup", tmp_path / "saved", "--uri", members.uri]
    underway(*backup, check=False)
    wait_until(lambda: any("damaged" in each.log() for each in members.members), "the find")
    wait_until(lambda: underway(*backup, check=False).returncode == 0, "a backup", 8, interval=1)
