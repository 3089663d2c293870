"""A member returns from a history that the set has given up, and whose terms it has used again."""

import shutil

import pytest
from harness import underway, wait_until
from job_tools import make_leader
from replica_tools import SHORT_RETENTION, await_note, outrun_retention, reconfigure, status


def write(members, tag, count):
    notes = members.new_client().shop.notes
    for number in range(count):
        name = f"{tag} {number}"
        wait_until(lambda n=name: notes.replace_one({"_id": n}, {"tag": tag}, upsert=True))


def tags(member):
    groups = member.new_client().shop.notes.aggregate([{"$sortByCount": "$tag"}])
    return {group["_id"]: group["count"] for group in groups}


@pytest.mark.parametrize(("undone", "end"), [(20, "stop"), (20, "kill"), (150, "stop")])
def test_a_survivor_of_an_earlier_force_is_added_after_a_second(make_set, undone, end):
    members = make_set(5)
    a, b, c, d, _ = members.members
    write(members, "first", 5)
    members.wait_until_caught_up()
    members.kill_all()

    def force(*survivors):
        for member in survivors:
            member.start()
        wait_until(lambda: reconfigure(survivors[0], survivors, force=True), "the force")

    force(a, c)
    write(members, "undone", undone)
    c.kill()
    getattr(a, end)()
    force(b, d)
    write(members, "kept", 60)
    a.start()
    underway("member", "add", a.address, "--uri", members.uri)
    a.wait_until_serving()
    make_leader(members, a)
    assert tags(a) == {"first": 5, "kept": 60}

    reader = make_set(1, start=False)
    saved = a.dir / "damaged" / "left-out.other-history"
    underway("restore", saved, "--dir", reader.members[0].dir)
    assert tags(reader.start().members[0]) == {"first": 5, "undone": undone}


def return_with_a_newer_disk(members, tmp_path, write_more=lambda members: None):
    """All go back to old disks and write. They reboot, and the first has its newer disk again."""
    first = members.members[0]

    def reboot(disks):
        """Each of `disks` is a pair of directories, and the first replaces the second."""
        members.kill_all()
        for member in members.members:
            member.clear_mark()
        for source, target in disks:
            shutil.rmtree(target, ignore_errors=True)
            shutil.copytree(source, target)
        for member in members.members:
            member.start()

    old = [(member.dir, tmp_path / f"old-{member.port}") for member in members.members]
    reboot(old)
    members.wait_until_healthy()
    members.new_client().shop.notes.insert_one({"_id": "undone"})
    write_more(members)
    for member in members.members * 3:  # For a later term than the other history reaches.
        make_leader(members, member)
    reboot([(first.dir, tmp_path / "newer"), *((saved, own) for own, saved in old)])
    members.wait_until_healthy()
    members.new_client().shop.notes.insert_one({"_id": "kept"})
    reboot([(tmp_path / "newer", first.dir)])
    return first


def test_a_disk_of_an_undone_history_brings_nothing_back(make_set, tmp_path):
    members = make_set(3)
    first = return_with_a_newer_disk(members, tmp_path)
    await_note(first, "two histories")
    assert not any(member.role() for member in members.members)
    first.kill()
    first.wipe()
    assert members.start().new_client().shop.notes.distinct("_id") == ["kept"]


def test_a_trimmed_log_of_an_undone_history_brings_nothing_back(make_set, tmp_path):
    members = make_set(3, SHORT_RETENTION)
    first = return_with_a_newer_disk(members, tmp_path, outrun_retention)
    wait_until(lambda: first.role() or "two histories" in status(first).get("note", ""))
    assert first.role() is None
    first.kill()
    first.wipe()
    assert members.start().new_client().shop.notes.distinct("_id") == ["kept"]
