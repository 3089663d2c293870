"""Requests whose client, time limit or member ends while they run. Best run under a sanitizer."""

import random
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from harness import wait_until
from raw_wire import MORE_TO_COME, Raw, message

SLOW = {"$expr": {"$gt": [{"$size": {"$range": [0, 2000]}}, "$n"]}}


def request(rng):
    text = rng.choice("abc") * rng.choice([10, 40_000, 400_000])
    whole = {"text": text, "copy": text}
    body = rng.choice(
        [
            {"insert": "c", "documents": [whole | {"n": 1}] * 3},
            {"update": "c", "updates": [{"q": SLOW, "u": {"$set": whole}}] * 3},
            {"update": "c", "updates": [{"q": {"n": 1}, "u": {"$set": whole}, "multi": True}]},
            {"findAndModify": "c", "query": SLOW, "sort": {"n": 1}, "update": whole | {"n": 2}},
            {"delete": "c", "deletes": [{"q": SLOW | {"text": text}, "limit": 0}]},
            {"find": "c", "filter": SLOW | {"text": {"$ne": text}}, "batchSize": 2},
            {"aggregate": "c", "pipeline": [{"$sort": {"text": 1}}], "cursor": {"batchSize": 1}},
            {"createIndexes": "c", "indexes": [{"key": {"n": 1}}]},
            {"dropIndexes": "c", "index": "*"},
            {"validate": "c"},
            {"currentOp": 1, "$db": "admin"},
        ]
    )
    return body | {"$db": body.get("$db", "test"), "maxTimeMS": rng.choice([0, 1, 3, 10])}


def test_a_member_outlives_them_and_stops_cleanly_among_them(make_set):
    members = make_set(3)
    members.client.test.c.insert_one({"n": 1, "text": "", "copy": ""})
    stop, sent = threading.Event(), []

    def pester(seed):
        rng = random.Random(seed)
        while not stop.is_set():
            with suppress(OSError), Raw(leader) as connection:
                for _ in range(rng.randrange(3)):
                    connection.ask(message(request(rng)))
                connection.command({"multiplex": seed % 2 == 1})
                for _ in range(1 + seed):
                    connection.send(message(request(rng), flags=rng.choice([0, MORE_TO_COME])))
                sent.append(seed)
            stop.wait(0.01)

    for _ in range(2):
        leader = members.leader()
        stop.clear()
        sent.clear()
        with ThreadPoolExecutor(4) as pool:
            runs = [pool.submit(pester, seed) for seed in range(4)]
            try:
                wait_until(lambda: len(sent) >= 150, "requests")
                leader.stop()
            finally:
                stop.set()
            for run in runs:
                run.result()
        leader.start()
        members.wait_until_healthy()
    # A write that read its request after the buffer was reused would not hold two equal texts.
    assert not members.client.test.c.count_documents({"$expr": {"$ne": ["$text", "$copy"]}})
    assert members.client.test.command("validate", "c")["valid"]
