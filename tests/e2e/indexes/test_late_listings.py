"""`listIndexes` on a member that is still building an index which has committed."""

from concurrent.futures import ThreadPoolExecutor

from driver_tools import ready_indexes
from harness import wait_until
from job_tools import Job


def test_a_leader_read_waits_for_an_acknowledged_index_whoever_asks(make_set):
    members = make_set(3)
    db = members.client.shop
    db.c.insert_many({"a": i} for i in range(3000))
    members.wait_until_caught_up()
    late = members.followers()[0]
    late.stop()
    built = db.command("createIndexes", "c", indexes=[{"key": {"a": 1}, "name": "a_1"}])
    job = Job(members, built["jobId"])
    job.control("pause")
    late.start()
    members.wait_until_caught_up()

    shop = late.new_client(readPreference="primary").shop
    assert shop.command("listIndexes", "c", maxTimeMS=300, check=False).get("code") == 50
    assert ready_indexes(shop.c) == set()
    with ThreadPoolExecutor(1) as pool:
        waiting = pool.submit(wait_until, shop.c.index_information)
        job.control("resume")
        assert "a_1" in waiting.result()
