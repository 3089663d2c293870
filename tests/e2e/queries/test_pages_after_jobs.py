"""Members keep one order, though an array was gone before one of them built or migrated."""

import pytest
from driver_tools import ready_indexes
from harness import wait_until
from job_tools import Job
from pymongo import IndexModel
from pymongo.errors import DuplicateKeyError

QUERY = {"lines": {"$elemMatch": {"amount": {"$lte": 20, "$gte": 10}}}}
INDEX = {"key": {"lines.amount": 1}, "name": "amount"}
DRAFT = {"_id": "draft", "lines": [{"amount": [1, 2]}]}


def six_orders(members):
    c = members.client.shop.c
    c.insert_many({"_id": n, "lines": [{"amount": n}, {"amount": 20 - n}]} for n in range(6))
    return c


def orders_of(members, query, **options):
    members.wait_until_caught_up()
    return [
        wait_until(lambda m=m: [row["_id"] for row in m.client.shop.c.find(query, **options)])
        for m in members.members
    ]


def assert_one_order(members, query=QUERY, **options):
    orders = orders_of(members, query, **options)
    assert sorted(orders[0]) == list(range(6))
    assert orders == [orders[0]] * len(orders)


def await_format(members, version):
    def has_it(member):
        return member.client.shop.command("collStats", "c")["storageFormat"] == version

    wait_until(lambda: all(map(has_it, members)), "the migration")


def without(members, late, start_job, await_others, last_write):
    """`late` applies the job's start and the write while the job is held, so it begins later."""
    members.wait_until_caught_up()
    late.stop()
    job = Job(members, start_job()["jobId"])
    await_others(job)
    job.control("pause")
    last_write()
    members.start().wait_until_caught_up()
    job.control("resume")
    job.limit(0)


@pytest.mark.parametrize("padding", [0, 2000], ids=["logged-fields", "stored-fields"])
def test_a_member_that_builds_later(make_set, padding):
    members = make_set(3)
    c, late = six_orders(members), members.followers()[0]
    c.insert_one({"_id": "draft", "lines": [{"amount": [1, 2], "text": "x" * padding}]})
    without(
        members,
        late,
        lambda: c.database.command("createIndexes", "c", indexes=[INDEX], docsPerSecond=5),
        lambda job: [job.await_phase(member, "done") for member in members.running()],
        lambda: c.delete_one({"_id": "draft"}),
    )
    wait_until(lambda: "amount" in ready_indexes(late.client.shop.c), "the late build")
    assert_one_order(members)
    late.restart()
    assert_one_order(members)


def test_a_member_that_migrates_later(make_set):
    members = make_set(3)
    c, late = six_orders(members), members.followers()[0]
    c.database.command("createIndexes", "c", indexes=[INDEX], commitQuorum=3)
    c.insert_one(DRAFT)
    without(
        members,
        late,
        lambda: c.database.command("migrate", "c", to=2, clusterBy="firm", docsPerSecond=10),
        lambda _: await_format(members.running(), 2),
        lambda: c.delete_one({"_id": "draft"}),
    )
    await_format([late], 2)
    assert_one_order(members)


def test_a_member_that_clusters_later(make_set):
    members = make_set(3)
    c, late = members.client.shop.c, members.followers()[0]
    c.insert_many({"_id": n, "firm": 1} for n in range(6))
    c.insert_one({"_id": "draft", "firm": [1]})
    without(
        members,
        late,
        lambda: c.database.command("migrate", "c", to=2, clusterBy="firm", docsPerSecond=10),
        lambda _: await_format(members.running(), 2),
        lambda: c.delete_one({"_id": "draft"}),
    )
    await_format([late], 2)
    assert_one_order(members, {}, sort=[("firm", -1)])


@pytest.mark.parametrize("array_stays", [False, True])
def test_a_member_that_misses_a_migration_and_its_reversal(make_set, array_stays):
    members = make_set(3)
    c, late = members.client.shop.c, members.followers()[0]
    c.database.command("create", "c", storageFormat=2, clusterBy="firm")
    c.insert_many({"_id": n, "firm": 1} for n in range(6))
    c.insert_one({"_id": "draft", "firm": [7]})
    if not array_stays:
        c.delete_one({"_id": "draft"})
    members.wait_until_caught_up()
    late.stop()
    c.database.command("migrate", "c", to=1)
    await_format(members.running(), 1)
    wait_until(lambda: c.database.command("migrate", "c", to=2, clusterBy="firm"))
    await_format(members.running(), 2)
    for _ in range(2):
        members.start().wait_until_caught_up()
        await_format([late], 2)
        assert_one_order(members, {"firm": {"$lt": 5}}, sort=[("firm", -1)])
        assert len(list(late.client.shop.c.find({"firm": 7}))) == array_stays
        late.stop()


def test_a_member_that_builds_after_a_large_update_has_failed(make_set):
    members = make_set(3)
    c, late = six_orders(members), members.followers()[0]
    c.create_indexes([IndexModel("count", unique=True, sparse=True)], commitQuorum=3)
    c.insert_many({"_id": n, "count": 2 * n} for n in range(10, 1001))
    c.insert_one({"_id": -1, "count": 2001})
    update = {"$set": {"lines": DRAFT["lines"], "text": "x" * 4000}, "$inc": {"count": 1}}

    def fail_after_its_pieces():
        with pytest.raises(DuplicateKeyError):
            c.update_many({"_id": {"$gte": 10}}, update)

    without(
        members,
        late,
        lambda: c.database.command("createIndexes", "c", indexes=[INDEX], docsPerSecond=1000),
        lambda job: [job.await_phase(member, "done") for member in members.running()],
        fail_after_its_pieces,
    )
    wait_until(lambda: "amount" in ready_indexes(late.client.shop.c), "the late build")
    assert_one_order(members)


def migrate_around(make_set, write, before=None):
    """Calls `write` during a migration, and lets every member finish that."""
    members = make_set(3)
    c = six_orders(members)
    c.insert_many({"filler": n} for n in range(100))
    if before:
        before(c)
    job = Job(
        members,
        c.database.command("migrate", "c", to=2, clusterBy="firm", docsPerSecond=1)["jobId"],
    )
    job.wait(members.members[0], lambda state: state.get("docsDone"), "the scan")
    write(c)
    job.await_end()
    wait_until(lambda: all("amount" in ready_indexes(m.client.shop.c) for m in members.members))
    return members


def test_an_array_that_comes_and_goes_during_a_migration(make_set):
    def come_and_go(c):
        c.insert_one(DRAFT)
        c.delete_one({"_id": "draft"})

    def build(c):
        c.database.command("createIndexes", "c", indexes=[INDEX], commitQuorum=3)

    assert_one_order(migrate_around(make_set, come_and_go, before=build))
