"""Open-loop load for failover.py, through PyMongo with default options.

usage: failover_load.py URI RATE

Prints a line of JSON for each request: its kind, when it began and ended, and its error if any.
A line of the kind "known" says how many members the driver could use.
"""

import itertools
import json
import os
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pymongo
from pymongo.errors import PyMongoError


def report(*fields: object) -> None:
    os.write(sys.stdout.fileno(), json.dumps(fields).encode() + b"\n")


def timed(kind: str, request: Callable[[], object], began: float) -> None:
    try:
        request()
        report(kind, began, time.time(), None)
    except PyMongoError as error:
        report(kind, began, time.time(), f"{type(error).__name__}: {error}")


def main(uri: str, rate: float) -> None:
    client: pymongo.MongoClient[dict[str, object]] = pymongo.MongoClient(uri)
    notes = client.failover.notes
    spread = notes.with_options(read_preference=pymongo.ReadPreference.SECONDARY_PREFERRED)
    requests: dict[str, Callable[[], object]] = {
        "insert": lambda: notes.insert_one({"text": "x" * 200}),
        "updateMany": lambda: notes.update_many({"_id": 0}, {"$inc": {"n": 1}}),
        "leader read": lambda: notes.find_one({"_id": 0}),
        "follower read": lambda: spread.find_one({"_id": 0}),
    }
    due = time.time()
    with ThreadPoolExecutor(1000) as pool:
        for number, (kind, request) in enumerate(itertools.cycle(requests.items())):
            pool.submit(timed, kind, request, time.time())
            if number % 20 == 0:
                report("known", len(client.topology_description.readable_servers))
            due = max(due + 1 / rate, time.time() - 0.05)
            time.sleep(max(0, due - time.time()))


if __name__ == "__main__":
    main(sys.argv[1], float(sys.argv[2]))
