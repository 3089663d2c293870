"""A $merge that runs as a job leaves room for other writes."""

import os
from concurrent.futures import ThreadPoolExecutor

from own_disk import OUT_OF_DISK_SPACE, own_disk, refuses_inserts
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
