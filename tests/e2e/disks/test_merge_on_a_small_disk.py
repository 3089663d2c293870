"""`$out` and a `$merge` job end on a small disk, and leave room for other writes."""

import contextlib
import os
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from harness import wait_until
from job_tools import Job, make_leader
from own_disk import OUT_OF_DISK_SPACE, own_disk, refuses_inserts
from refusals import refused
from statement_tools import AS_JOB


def test_a_merge_that_is_too_large_fails_before_other_inserts_do(make_set):
    members = make_set(1, start=False)
    with own_disk(members.members[0], 200), ThreadPoolExecutor(1) as pool:
        shop = members.start().client.shop
        shop.c.insert_one({"scan": os.urandom(100_000), "copy": list(range(3000))})
        stages = [{"$unwind": "$copy"}, {"$set": {"_id": "$copy"}}, {"$merge": "t"}]
        merge = pool.submit(shop.c.aggregate, stages, **AS_JOB)
        while not merge.done():
            assert not refuses_inserts(shop.other)
        assert merge.exception().code in (OUT_OF_DISK_SPACE, 262)
        assert shop.t.count_documents({}) == 0


@pytest.mark.parametrize("size, small", [(1, [0]), (3, [1, 2])], ids=["leader", "followers"])
def test_an_out_fails_if_its_indexes_find_no_room(make_set, size, small):
    """KB1662, KB1686"""
    members = make_set(size, start=False)
    with contextlib.ExitStack() as disks:
        for i in small:
            disks.enter_context(own_disk(members.members[i], 200))
        shop = members.start().client.shop
        make_leader(members, members.members[0])
        shop.t.create_index("n")
        shop.t.insert_one({"_id": "old"})
        shop.c.insert_many({"n": n} for n in range(5000))
        with refused(OUT_OF_DISK_SPACE):
            shop.c.aggregate([{"$out": "t"}], maxTimeMS=100_000)
        assert list(shop.t.find()) == [{"_id": "old"}]
        wait_until(lambda: sorted(shop.list_collection_names()) == ["c", "t"], "the clean-up")


@pytest.mark.parametrize("third", ["small", "dead", "roomy"])
def test_an_out_needs_a_majority_with_room_for_its_own_indexes(make_set, third):
    """KB1686: the small disks are above the line for jobs."""
    members = make_set(3, start=False)
    with contextlib.ExitStack() as disks:
        for member in members.members[1 : 3 if third == "small" else 2]:
            disks.enter_context(own_disk(member, 560))
        shop = members.start().client.shop
        make_leader(members, members.members[0])
        shop.t.create_index([("text", 1), ("lines", 1)])
        shop.t.insert_one({"_id": "old"})
        shop.c.insert_many({"text": "x" * 1000, "lines": list(range(500))} for _ in range(400))
        if third == "dead":
            members.members[2].kill()
        if third == "roomy":
            shop.c.aggregate([{"$out": "t"}])
            assert shop.t.count_documents({}) == 400
            return
        with refused(OUT_OF_DISK_SPACE):
            shop.c.aggregate([{"$out": "t"}], maxTimeMS=100_000)
        assert list(shop.t.find()) == [{"_id": "old"}]


def test_an_out_fails_if_another_build_has_claimed_the_room(make_set):
    """KB1742: jobs may take over 300 MiB. The builds are expected to need 250 and 125."""
    members = make_set(1, start=False)
    with own_disk(members.members[0], 600):
        shop = members.start().client.shop
        key = {"text": 1, "lines": 1}
        shop.t.create_index(list(key.items()))
        shop.c.insert_many({"text": "x" * 1000, "lines": list(range(500))} for _ in range(250))
        options = {"indexes": [{"key": key, "name": "i"}], "docsPerSecond": 1, "wait": False}
        slow = Job(members, shop.command("createIndexes", "c", **options)["jobId"])
        slow.await_phase(members.members[0], "scan")
        stages = [{"$limit": 125}, {"$out": "t"}]
        with refused(OUT_OF_DISK_SPACE):
            shop.c.aggregate(stages, maxTimeMS=60_000)
        slow.control("abort")
        wait_until(lambda: shop.c.aggregate(stages), "the same $out alone")


def test_a_small_out_goes_ahead_of_a_build_that_has_claimed_the_room(make_set):
    """KB1831: jobs may take about 380 MiB. The builds are expected to need 330 and under 1."""
    members = make_set(1, start=False)
    with own_disk(members.members[0], 600):
        shop = members.start().client.shop
        shop.t.create_index("total")
        shop.rows.insert_many({"_id": n, "total": n} for n in range(9000))
        shop.c.insert_many({"text": "x" * 1000, "lines": list(range(500))} for _ in range(330))
        index = {"key": {"text": 1, "lines": 1}, "name": "i"}
        options = {"indexes": [index], "docsPerSecond": 1, "wait": False}
        slow = Job(members, shop.command("createIndexes", "c", **options)["jobId"])
        slow.await_phase(members.members[0], "scan")
        shop.rows.aggregate([{"$out": "t"}])
        assert len(list(shop.t.find().hint("total_1"))) == 9000
        slow.control("abort")


def test_a_merge_forgets_its_old_results_before_it_reads_again(make_set):
    """KB1661: its new snapshot would keep them."""
    members = make_set(1)
    member, shop = members.members[0], members.client.shop
    shop.c.insert_many({"_id": n, "scan": os.urandom(10_000)} for n in range(500))
    shop.c.insert_many({"_id": n} for n in range(500, 50_000))
    slow = {"$lt": [{"$sum": {"$range": [0, {"$add": [200_000, "$_id"]}]}}, 0]}
    stages = [{"$match": {"$expr": {"$or": ["$scan", slow]}}}, {"$merge": "t"}]
    with ThreadPoolExecutor(1) as pool:
        pool.submit(shop.c.aggregate, stages, **AS_JOB)
        try:
            [listed] = wait_until(member.jobs, "the job")
            wait_until(lambda: member.jobs()[0]["docsTotal"] > 0, "saved results")
            job = Job(members, listed["id"])
            job.control("pause")
            shop.c.update_many({"_id": {"$lt": 500}}, {"$unset": {"scan": 1}})
            job.control("resume")
            wait_until(lambda: member.jobs()[0]["docsTotal"] == 0, "the old results to go")
        finally:
            member.kill()


def test_an_out_whose_build_advances_outlasts_a_small_disk_for_the_log(make_set):
    """KB1729"""
    members = make_set(1, start=False)
    [member] = members.members
    member.dir.mkdir(mode=0o700, exist_ok=True)
    with own_disk(member, 190, "log"), ThreadPoolExecutor(1) as pool:
        shop = members.start().client.shop
        shop.t.create_index("lines")
        shop.c.insert_many({"lines": list(range(n, n + 40))} for n in range(30_000))
        out = pool.submit(shop.c.aggregate, [{"$out": "t"}])
        # A quick build may be missed, and the `$out` must then succeed all the same.
        jobs = wait_until(lambda: member.jobs() or out.done(), "the build", interval=0.002)
        for rate in (400, 0):
            for job in jobs if isinstance(jobs, list) else []:
                limit = {"controlJob": job["id"], "action": "limit", "docsPerSecond": rate}
                member.client.admin.command(limit, check=False)
            if rate:
                wait([out], timeout=14)
        out.result()
        assert shop.t.count_documents({}) == 30_000
