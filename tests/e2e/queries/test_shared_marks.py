"""Members that have met different arrays in the same index come to have one order."""

from driver_tools import ready_indexes
from harness import BINARY, wait_until
from job_tools import Job, make_leader
from limits.test_old_costly_entries import start_old, upgrade
from queries.test_pages_after_jobs import (
    DRAFT,
    INDEX,
    QUERY,
    assert_one_order,
    migrate_around,
    orders_of,
    six_orders,
    without,
)


def await_one_order(members, query=QUERY, **options):
    wait_until(lambda: len(set(map(tuple, orders_of(members, query, **options)))) == 1, "one order")
    members.members[0].restart()
    assert_one_order(members, query, **options)


def test_members_have_one_order_after_a_build_that_began_in_a_migration(make_set):
    """KB723: the log leaves out the large fields that a write removes."""

    def insert(c):
        c.insert_one({"_id": "draft", "lines": [{"amount": [1, 2], "text": "x" * 2000}]})

    def build_and_delete(c):
        c.database.command("createIndexes", "c", indexes=[INDEX])
        c.delete_one({"_id": "draft"})

    await_one_order(migrate_around(make_set, build_and_delete, before=insert))


def test_members_have_one_order_after_an_upgrade(make_set, release_0_6_0):
    """KB1690: marks that differed under release 0.6.0 outlast the upgrade."""
    members = start_old(make_set, release_0_6_0, 3)
    c, late = six_orders(members), members.followers()[0]
    c.insert_one(DRAFT)
    without(
        members,
        late,
        lambda: c.database.command("createIndexes", "c", indexes=[INDEX], docsPerSecond=5),
        lambda job: [job.await_phase(member, "done") for member in members.running()],
        lambda: c.delete_one({"_id": "draft"}),
    )
    wait_until(lambda: "amount" in ready_indexes(late.client.shop.c), "the late build")
    await_one_order(upgrade(members, lambda member: member.stop()))


def test_members_have_one_order_after_an_abort_in_a_mixed_set(make_set, older):
    """KB1688: a member of release 0.6.1 forgets the mark of an array that the others keep."""
    members = make_set(3, start=False)
    last = members.members[2]
    last.binary = older
    c = members.start().client.shop.c
    make_leader(members, members.members[0])
    c.database.command("create", "c", storageFormat=2, clusterBy="firm")
    c.insert_many({"_id": n, "firm": 1 if n < 6 else 9} for n in range(3000))
    c.insert_one({"_id": "draft", "firm": [7]})
    c.delete_one({"_id": "draft"})
    job = Job(members, c.database.command("migrate", "c", to=1, docsPerSecond=1)["jobId"])
    job.control("abort")
    job.await_end("aborted")
    members.wait_until_caught_up()
    last.stop()
    last.binary = BINARY
    await_one_order(members.start(), {"firm": {"$lt": 5}}, sort=[("firm", -1)])
