"""A member goes on saying what it does, whatever else is stuck."""

import os
from concurrent.futures import ThreadPoolExecutor

import pymongo
from harness import TIMEOUT, wait_until


def test_current_operations_are_listed_while_long_reads_hold_every_thread(make_set):
    members = make_set(1)
    admin, invoices = members.client.admin, members.client.shop.invoices
    invoices.insert_many({} for _ in range(20_000))
    endless = {"$expr": {"$lt": [{"$sum": {"$range": [0, 1_000_000]}}, 0]}}
    readers = 8

    def running(listing):
        with pymongo.timeout(TIMEOUT / 4):
            return [each["opid"] for each in listing() if each.get("ns") == "shop.invoices"]

    with ThreadPoolExecutor(readers) as pool:
        limit = TIMEOUT * 1000 // 2
        reads = [pool.submit(invoices.find_one, endless, max_time_ms=limit) for _ in range(readers)]
        listings = (
            lambda: admin.command("currentOp")["inprog"],
            lambda: admin.aggregate([{"$currentOp": {}}]),
        )
        for listing in listings:
            wait_until(lambda f=listing: len(running(f)) > 4, "the reads", timeout=TIMEOUT / 4)

        def all_killed():
            for number in running(listings[0]):
                admin.command("killOp", op=number)
            return all(read.done() for read in reads)

        wait_until(all_killed)


def test_a_member_serves_while_nobody_reads_its_log(make_set, tmp_path):
    members = make_set(1, ["--slow-ms", 0], start=False)
    (member,) = members.members
    log, member.log_path = member.log_path, tmp_path / "pipe"
    os.mkfifo(member.log_path)
    reader = os.open(member.log_path, os.O_RDWR)
    try:
        member.start()
        member.log_path = log
        with pymongo.timeout(TIMEOUT):
            for number in range(1000):  # Their lines fill the pipe twice over.
                members.client.shop.invoices.insert_one({"_id": number})
        assert b"slow request" in os.read(reader, 1 << 16)
    finally:
        os.close(reader)
