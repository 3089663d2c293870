"""A long scan of a clustered collection by `_id` reads ahead in the order of the documents."""

import random
import re
from pathlib import Path

from harness import wait_until


def bytes_read(member):
    return int(re.search(r"rchar: (\d+)", Path(f"/proc/{member.process.pid}/io").read_text())[1])


def test_a_cold_scan_by_id_is_exact_and_reads_few_blocks_twice(make_set):
    members = make_set(1, flags=["--cache-mb", 16])
    [member] = members.members
    shop, rng = members.client.shop, random.Random(1)
    documents = [
        {
            "_id": i,
            "firm": rng.randrange(1500),
            "pad": rng.randbytes(200_000 if i % 9000 == 0 else 800),
        }
        for i in range(50_000)
    ]
    shop.invoices.insert_many(documents)
    shop.command("migrate", "invoices", to=2, clusterBy="firm")
    wait_until(lambda: not member.jobs(), "the migration")
    member.stop()
    members.start()

    before = bytes_read(member)
    assert list(shop.invoices.find().sort("_id")) == documents
    assert bytes_read(member) - before < len(documents) * 3000  # A block has over 8,000 bytes.
    assert list(shop.invoices.find().sort("_id", -1)) == documents[::-1]
    wanted = {"_id": {"$gt": 100, "$lt": 30_000, "$nin": [5000, 5001]}, "firm": {"$ne": 3}}
    found = shop.invoices.find(wanted).sort("_id").hint("_id_")
    assert list(found) == [
        d for d in documents[101:5000] + documents[5002:30_000] if d["firm"] != 3
    ]
