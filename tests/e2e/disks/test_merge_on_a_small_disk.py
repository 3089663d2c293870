"""A $merge that runs as a job leaves room for other writes."""

import contextlib
import os
from concurrent.futures import ThreadPoolExecutor

from harness import wait_until
from own_disk import OUT_OF_DISK_SPACE, own_disk, refuses_inserts
from pymongo.errors import OperationFailure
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


def test_a_merge_in_a_long_group_gives_up_its_snapshot_on_a_full_disk(make_set):
    """KB1656"""
    members = make_set(1, start=False)
    with own_disk(members.members[0], 400), ThreadPoolExecutor(1) as pool:
        shop = members.start().client.shop
        shop.c.insert_many({"_id": i} for i in range(50_000))
        shop.scans.insert_many({"page": os.urandom(1 << 20)} for _ in range(80))
        numbers = {"$range": [0, {"$add": [200_000, "$_id"]}]}
        stages = [{"$group": {"_id": 0, "n": {"$sum": {"$sum": numbers}}}}, {"$merge": "t"}]
        merge = pool.submit(shop.c.aggregate, stages, **AS_JOB)

        def ends_as_the_disk_fills():
            with contextlib.suppress(OperationFailure):
                shop.more.insert_many({"page": os.urandom(1 << 20)} for _ in range(4))
            return merge.done()

        try:
            wait_until(members.members[0].jobs, "the job")
            shop.scans.delete_many({})
            wait_until(ends_as_the_disk_fills, "the end of the job")
        finally:
            if not merge.done():
                members.client.admin.command(
                    "controlJob", members.members[0].jobs()[0]["id"], action="abort"
                )
        assert merge.exception().code == OUT_OF_DISK_SPACE
        assert shop.t.count_documents({}) == 0
        wait_until(lambda: not refuses_inserts(shop.other), "room")
