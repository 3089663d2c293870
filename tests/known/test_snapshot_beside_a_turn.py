"""A snapshot session holds up a migration in place."""

from harness import wait_until
from known_bugs import known_bug
from replica_tools import preload

FREE_BYTES = 180 << 20  # Enough to migrate only in place.


@known_bug("KB850", "a member steps aside, and then waits for a snapshot that it no longer serves")
def test_a_snapshot_session_keeps_no_member_aside(make_set):
    members = make_set(3, start=False)
    for member in members.members:
        preload(member, "small_disk")
        member.env |= {"DISK_DIR": str(member.dir / "none"), "DISK_BYTES": str(FREE_BYTES)}
    client = members.start().client
    client.shop.c.insert_one({})
    members.wait_until_caught_up()
    with client.start_session(snapshot=True) as session:
        client.shop.c.find_one(session=session)
    client.shop.command("migrate", "c", to=2, clusterBy="firm")
    members.wait_until_caught_up()
    wait_until(lambda: not any(member.jobs() for member in members.members), "the migration", 20)
