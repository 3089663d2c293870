"""Column files in a running member: builds read them, and losing them changes no answer."""

import json
import random
import uuid

from bson import Binary, Decimal128
from harness import underway, wait_until

COUNT = 12_000
INDEXES = [
    [("state", 1), ("total", -1)],
    [("customer.id", 1)],
    [("items.sku", 1), ("items.quantity", 1)],
    [("properties.k7", 1)],
]


def order(number, rng):
    return {
        "_id": number,
        "state": rng.choice(["new", "paid", None, 3]),
        "total": Decimal128(f"{rng.randrange(10_000)}.50"),
        "customer": {"id": Binary.from_uuid(uuid.UUID(int=rng.randrange(500)))},
        "items": [{"sku": f"S{rng.randrange(90)}", "quantity": n} for n in range(number % 4)],
        "properties": {f"k{rng.randrange(3000)}": number for _ in range(3)},
        "payload": rng.randbytes(600),
    }


def covered(member):
    columns = member.client.admin.command("serverStatus")["storageEngine"]["columns"]
    return columns["coveredBytes"] > 0 and columns["uncoveredBytes"] == 0


def test_builds_are_exact_with_columns_that_are_whole_damaged_or_gone(make_set):
    replica_set = make_set(1)
    [member] = replica_set.members
    rng = random.Random(1)
    documents = [order(number, rng) for number in range(COUNT)]
    member.client.shop.orders.insert_many(documents)
    paid = sum(document["state"] == "paid" for document in documents)

    def flip_bytes(path):
        content = bytearray(path.read_bytes())
        for at in range(0, len(content) // 2, 300):
            content[at] ^= 1
        path.write_bytes(content)

    for harm in (lambda path: None, flip_bytes, lambda path: path.unlink()):
        member.stop()
        files = list(member.dir.glob("store/*/columns/*.col"))
        assert files
        for path in files:
            harm(path)
        member.start()
        replica_set.wait_until_healthy()
        shop = member.client.shop
        assert shop.orders.count_documents({"state": "paid"}) == paid
        for keys in INDEXES:
            shop.orders.create_index(keys)
        report = shop.command("validate", "orders")
        assert report["valid"], report
        assert len(report["keysPerIndex"]) == len(INDEXES) + 1
        shop.orders.drop_indexes()
        wait_until(lambda: covered(member), "the columns to be written again")

    status = json.loads(underway("status", "--json", "--uri", replica_set.uri).stdout)
    assert [entry["columnsPercent"] for entry in status["members"]] == [100]
