"""Short requests wait for no long one, and a long one keeps to its time limit."""

import contextlib
import re
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import gridfs
import pymongo
import pytest
from harness import underway, wait_until
from refusals import refused

THREADS = 4
TIME_LIMIT = 50
SLOW = {
    "$reduce": {
        "input": {"$range": [0, 3000]},
        "initialValue": 0,
        "in": {"$size": {"$range": [0, 3000]}},
    }
}
NEVER = {"$expr": {"$lt": [{"$reduce": {**SLOW["$reduce"], "initialValue": "$_id"}}, 0]}}
SLOW_FOR_N = {"$reduce": {**SLOW["$reduce"], "initialValue": "$n"}}


@pytest.fixture(scope="module")
def members(make_module_set):
    members = make_module_set(1, ["--threads", str(THREADS)])
    members.client.shop.c.insert_many({"_id": i} for i in range(50_000))
    return members


@pytest.fixture
def shop(members):
    return members.client.shop


@contextlib.contextmanager
def running(client, request, count):
    """`request` must have the comment "long". It is killed at the end."""

    def listed():
        return client.admin.command({"currentOp": 1, "command.comment": "long"})["inprog"]

    with ThreadPoolExecutor(count) as pool:
        requests = [pool.submit(request) for _ in range(count)]
        try:
            wait_until(lambda: len(listed()) == count, "the long requests")
            yield
            assert not any(each.done() for each in requests)
        finally:
            for operation in listed():
                client.admin.command("killOp", op=operation["opid"])


@pytest.fixture
def long_reads(shop):
    with running(shop.client, lambda: shop.c.find_one(NEVER, hint="_id_", comment="long"), THREADS):
        yield


def test_cheap_batches_and_listings_pass_long_reads(shop, long_reads):
    assert len(list(shop.c.find({"_id": {"$lt": 3000}}))) == 3000
    assert len(list(shop.client.admin.aggregate([{"$currentOp": {}}], batchSize=2))) > THREADS
    for i in range(300):
        shop.client.many.command("create", f"v{i}", viewOn="c")
    assert len(shop.client.many.list_collection_names()) >= 300


def test_a_cheap_cursor_with_a_projection_passes_long_reads_to_its_end(shop, long_reads):
    with pymongo.timeout(60):
        assert len(list(shop.c.find({}, {"n": 1}, batch_size=50, limit=6000))) == 6000


def test_a_backup_passes_long_reads(members, long_reads, tmp_path):
    underway("backup", tmp_path / "backup", "--uri", members.uri)


def test_reads_of_any_length_end_beside_endless_ones(shop):
    def endless():
        shop.c.find_one(NEVER, hint="_id_", comment="long")

    with running(shop.client, endless, 4 * THREADS):
        for count in 1000, 50_000:
            assert shop.c.count_documents({"_id": {"$lt": count}}) == count


def test_a_batch_that_holds_much_waits_for_a_place_within_its_time_limit(shop):
    numbers = [{"$documents": [{}]}, {"$set": {"n": {"$range": [0, 300_000]}}}, {"$unwind": "$n"}]
    endless = [*numbers, {"$match": {"$expr": {"$lt": [{"$add": ["$n", SLOW_FOR_N]}, 0]}}}]

    def waits():
        try:
            list(shop.aggregate([*numbers, {"$limit": 1}], batchSize=0, maxTimeMS=1000))
        except pymongo.errors.ExecutionTimeout:
            return True
        return False

    with running(shop.client, lambda: shop.aggregate(endless, comment="long"), THREADS):
        wait_until(waits, "every place to be taken")
        assert shop.c.count_documents({"_id": {"$lt": 1000}}) == 1000
    assert len(list(shop.aggregate([*numbers, {"$limit": 1}], batchSize=0))) == 1


def test_small_batches_pass_long_statements(shop):
    with running(
        shop.client, lambda: shop.c.delete_many(NEVER, hint="_id_", comment="long"), THREADS
    ):
        shop.lines.insert_many({"n": i} for i in range(100))
        shop.lines.create_index("n")
        assert shop.lines.update_many({"n": {"$gte": 0}}, {"$set": {"a": 1}}).modified_count == 100
        gridfs.GridFSBucket(shop).upload_from_stream("scan", bytes(300_000))


def test_defining_a_view_keeps_to_its_time_limit(shop):
    def define(count, **options):
        stage = {"groupBy": "$a", "boundaries": [{"$add": [i, SLOW]} for i in range(count)]}
        shop.command("create", "report", viewOn="c", pipeline=[{"$bucket": stage}], **options)

    with refused(TIME_LIMIT):
        define(1000, maxTimeMS=100)
    define(2)
    assert "report" in shop.list_collection_names()


def test_compiling_a_validator_holds_up_no_other_collection(shop):
    wide = r"(?i)[\x{80}-\x{10ffff}]"
    schema = {"properties": {f"f{i}": {"pattern": f"{wide}{i}"} for i in range(800)}}
    with refused(TIME_LIMIT):
        shop.command("create", "late", validator={"$jsonSchema": schema}, maxTimeMS=50)
    shop.command("create", "forms", validator={"$jsonSchema": schema})
    assert "late" not in shop.list_collection_names()
    with running(shop.client, lambda: shop.forms.insert_one({}, comment="long"), 1):
        shop.c.update_one({"_id": 0}, {"$inc": {"n": 1}})


def test_validators_do_not_use_up_the_memory_for_patterns(shop):
    for i in range(70):
        forms = shop.create_collection(
            f"forms{i}", validator={"s": {"$not": {"$regex": "(?:(?:ab){200}){300}"}}}
        )
        forms.insert_one({})
    with refused(121):
        shop.forms0.insert_one({"s": "ab" * 60_000})


def test_a_long_list_of_required_names_keeps_to_the_time_limit(shop):
    shop.lists.insert_one({"rows": [{"b": 1}] * 100_000})
    row = {"not": {"required": [f"n{i}" for i in range(500_000)]}}
    began = time.monotonic()
    with refused(TIME_LIMIT):
        shop.lists.find_one(
            {"$jsonSchema": {"properties": {"rows": {"items": row}}}}, max_time_ms=1000
        )
    assert time.monotonic() - began < 15


def test_planning_long_disjunctions_takes_little_time(shop):
    shop.wide.insert_one({"f0": -1})
    shop.command(
        "createIndexes", "wide", indexes=[{"key": {"f0": 1, f"g{i}": 1}} for i in range(12)]
    )
    conditions = [{"$or": [{"f0": i} for i in range(35)]}] * 50
    with pymongo.timeout(15):
        assert shop.wide.find_one({"$and": conditions}) is None


def test_a_request_that_times_out_in_a_queue_frees_its_pipeline(members, shop):
    def resident_mib():
        status = Path(f"/proc/{members.members[0].process.pid}/status").read_text()
        return int(re.search(r"VmRSS:\s+(\d+) kB", status)[1]) >> 10

    def long_merge():
        stages = [{"$match": NEVER}, {"$merge": uuid.uuid4().hex}]
        shop.c.aggregate(stages, hint="_id_", comment="long")

    large = [{"$documents": [{"pad": bytes(10 << 20)}]}, {"$merge": "late"}]
    with running(shop.client, long_merge, 8):
        before = resident_mib()
        for _ in range(70):
            with refused(TIME_LIMIT):
                shop.aggregate(large, maxTimeMS=100)
        assert resident_mib() - before < 500  # A sanitizer holds up to 256 MiB that were freed.
