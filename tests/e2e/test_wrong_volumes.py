"""A member starts with a `store/` or a `log/` that is not the one that the other belongs to."""

import pytest
from harness import wait_until
from replica_tools import SHORT_RETENTION, await_note, outrun_retention


def notes(members):
    return wait_until(lambda: members.new_client().shop.notes.distinct("_id"))


def add_note(client, name):
    wait_until(lambda: client.shop.notes.replace_one({"_id": name}, {}, upsert=True))


@pytest.mark.parametrize("size", [1, 3])
def test_members_that_start_without_their_stores_lose_nothing(make_set, size):
    members = make_set(size, flags=SHORT_RETENTION, start=False)
    volumes = {member: members.root / f"volume{member.index}" for member in members.members}
    for member, volume in volumes.items():
        volume.mkdir()
        member.dir.mkdir(exist_ok=True)
        (member.dir / "store").symlink_to(volume)
    outrun_retention(members.start())
    add_note(members.client, "only in the logs")
    members.kill_all()
    for member, volume in volumes.items():
        member.clear_mark()
        (member.dir / "store").unlink()
        if member.index == 1:  # A blank disk in its place, and not the bare mount point.
            volume.with_suffix(".blank").mkdir()
            (member.dir / "store").symlink_to(volume.with_suffix(".blank"))

    for _ in range(2):  # The second start finds the store and the log that the first has made.
        for member in members.members:
            member.start()
        for member in members.members:
            await_note(member, "an operator")
        members.kill_all()

    for member, volume in volumes.items():
        (member.dir / "store").rename(volume.with_suffix(".hidden"))
        (member.dir / "store").symlink_to(volume)
    assert notes(members.start()) == ["only in the logs"]
    for member in members.members:
        assert not (member.dir / "log" / "kept").exists()
        wait_until(lambda m=member: not (m.dir / "damaged").exists(), "what was set aside to go")
