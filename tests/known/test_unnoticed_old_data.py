"""A member serves from a directory that nothing shows to be the wrong one."""

import shutil
import subprocess
from pathlib import Path

from harness import BINARY, wait_until
from known_bugs import known_bug
from old_directories import FLAGS, unpack
from old_volumes import volume
from replica_tools import status


def serves(member):
    """Waits until a member that has just started serves, or says that it needs an operator."""

    def outcome():
        note = status(member).get("note", "")
        return member.role() or "an operator" in note or "from a backup" in note

    return wait_until(outcome, f"{member} to serve or refuse") is not True


def notes(member):
    return wait_until(lambda: member.client.shop.notes.distinct("_id"))


@known_bug("KB1", "a set of one that moves back to its first machine serves its old data")
def test_a_set_of_one_does_not_go_back_to_an_old_directory(make_set):
    members = make_set(1)
    (member,) = members.members
    members.new_client().shop.notes.insert_one({"_id": "before"})
    member.stop()
    (mark,) = Path("/dev/shm").glob(f"underway-*-{member.port}")
    first_mark, first_dir = mark.read_bytes(), member.dir

    member.dir = member.copy_dir()
    member.clear_mark()
    members.start().new_client().shop.notes.insert_one({"_id": "elsewhere"})
    member.stop()

    member.dir = first_dir
    mark.write_bytes(first_mark)
    member.start()
    assert not serves(member) or "elsewhere" in notes(member)


@known_bug("KB451", "a log and a store of releases up to 0.5.0 match by position alone")
def test_an_old_log_is_not_replayed_onto_another_sets_old_store(make_set, tmp_path):
    members = make_set(1, FLAGS, start=False)
    (member,) = members.members
    unpack("format-1-release-0.4.1", members.root)
    other = unpack("format-2-release-0.5.0", tmp_path) / "member0"
    shutil.rmtree(member.dir / "store")
    shutil.copytree(other / "store", member.dir / "store")
    member.start()
    served = serves(member)
    member.stop()  # The mark that a kill leaves would stop the next run in this folder.
    assert not served


@known_bug("KB412", "a member that an older release let in on other data is never found out")
def test_an_upgrade_finds_a_member_that_joined_on_another_backup(make_set, older, tmp_path):
    backups = [volume(name, tmp_path) for name in ("backup a", "backup b")]
    # Only this file tells such backups apart, so the release is now as blind as 0.5.0 was.
    shutil.copy(backups[0] / "ORIGIN", backups[1] / "ORIGIN")
    members = make_set(2, start=False)
    for member, backup in zip(members.members, backups, strict=True):
        member.binary = older
        subprocess.run([older, "restore", backup, "--dir", member.dir], check=True)
    members.start().kill_all()

    for member in members.members:
        member.binary = BINARY
        member.start()
    first, second = members.members
    assert not (serves(first) and serves(second)) or notes(first) == notes(second)
