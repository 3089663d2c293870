"""Times text searches, windows, samples and `distinct` on two running servers, through PyMongo.

It fills the database `compare_searches` of each, prints a table, and exits with 1 if any answers
differ. Each time is a median, and the servers take turns.
"""

import argparse
import itertools
import random
import re
import statistics
import sys
import time
from collections.abc import Callable, Iterator
from datetime import UTC, datetime, timedelta
from typing import Any

import bson
from bson.raw_bson import RawBSONDocument
from pymongo import MongoClient
from pymongo.collection import Collection

Document = dict[str, Any]
Kind = Callable[[Collection[Any]], object]

SCORE = {"$meta": "textScore"}
SYLLABLES = [first + second for first in "bdfgklmnprst" for second in "aiou"]
WORDS = ["".join(parts) + "n" for parts in itertools.product(SYLLABLES, repeat=3)][::2]
ZIPF = list(itertools.accumulate(1 / (rank + 10) for rank in range(len(WORDS))))
COMMON, USUAL, RARE = WORDS[5], WORDS[200], WORDS[20_000]


def invoices(first: int, count: int) -> Iterator[RawBSONDocument]:
    chance = random.Random(first)
    for number in range(first, first + count):
        words = chance.choices(WORDS, cum_weights=ZIPF, k=chance.randint(5, 35))
        invoice = {
            "_id": number,
            "firm": int(200 ** chance.random()),
            "at": datetime(2026, 1, 1, tzinfo=UTC) + timedelta(seconds=number * 7919 % 10**7),
            "total": chance.randrange(10**6),
            "memo": " ".join(word + chance.choice(["", "", "s", "ing"]) for word in words),
            "tags": chance.sample(WORDS[:20], chance.randrange(4)),
            "parts": [{"due": chance.randrange(count)} for _ in range(2)],
        } | ({"project": chance.randrange(20)} if number % 4 else {})
        yield RawBSONDocument(bson.encode(invoice))


def search(words: str) -> Document:
    return {"$text": {"$search": words}}


def best(words: str) -> Kind:
    order = [("score", SCORE), ("_id", 1)]
    return lambda c: list(c.find(search(words), {"score": SCORE}, sort=order, limit=10))


def pipeline(*stages: Document) -> Kind:
    return lambda c: list(c.aggregate(list(stages)))


def windows(function: Document, *before: Document, partition: str | None = "$firm") -> Kind:
    spec = {"partitionBy": partition, "sortBy": {"at": 1}, "output": {"out": function}}
    check = {"$group": {"_id": None, "sum": {"$sum": {"$floor": "$out"}}}}
    return pipeline(*before, {"$setWindowFields": spec}, check)


def sample(size: int, *before: Document) -> Kind:
    stages = [*before, {"$sample": {"size": size}}]
    return lambda c: len(list(c.aggregate(stages)))


SO_FAR = {"$sum": "$total", "window": {"documents": ["unbounded", "current"]}}
ONE_FIRM = {"$match": {"firm": 7}}
KINDS: dict[str, Kind] = {
    "text: a rare word": lambda c: list(c.find(search(RARE), sort=[("_id", 1)])),
    "text: best ten of a common word": best(COMMON),
    "text: best ten of three words": best(f"{COMMON} {USUAL} {RARE}"),
    "text: best ten of a phrase": best(f'"{COMMON} {USUAL}"'),
    "text: count": lambda c: c.count_documents(search(COMMON)),
    "text: count with a negation": lambda c: c.count_documents(search(f"{COMMON} -{USUAL}")),
    "text: count with a condition": lambda c: c.count_documents(search(COMMON) | {"firm": 7}),
    "text: update": lambda c: c.update_many(search(USUAL), {"$inc": {"n": 1}}).modified_count,
    "distinct: an array that is often empty": lambda c: [t for t in c.distinct("tags") if t],
    "distinct: a field that is often missing": lambda c: [p for p in c.distinct("project") if p],
    "a range in $elemMatch": lambda c: c.count_documents(
        {"parts": {"$elemMatch": {"due": {"$gte": 500, "$lt": 510}}}}
    ),
    "$sample: 10": sample(10),
    "$sample: 1,000": sample(1000),
    "$sample: 10 of one firm": sample(10, ONE_FIRM),
    "$sample: 10 of a scan": sample(10, {"$match": {"total": {"$gt": 1000}}}),
    "window: running total": windows(SO_FAR),
    "window: running total of one firm": windows(SO_FAR, ONE_FIRM),
    "window: running total without an index": windows(SO_FAR, partition=None),
    "window: moving average": windows({"$avg": "$total", "window": {"documents": [-9, 0]}}),
    "window: greatest of a week": windows(
        {"$max": "$total", "window": {"range": [-7, 0], "unit": "day"}}
    ),
    "window: total of the partition": windows({"$sum": "$total"}),
    "window: rank": windows({"$rank": {}}),
    "window: shift": windows({"$shift": {"output": "$total", "by": -1}}),
}


def report(name: str, kind: Kind, collections: list[Collection[Any]], repeats: bool) -> bool:
    times: list[list[float]] = [[], []]
    same = True
    while not times[0] or (repeats and (len(times[0]) < 3 or sum(times[0] + times[1]) < 0.5)):
        answers = []
        for own, collection in zip(times, collections, strict=True):
            began = time.perf_counter()
            answers.append(kind(collection))
            own.append(time.perf_counter() - began)
        same = same and answers[0] == answers[1]
    theirs, ours = (1000 * statistics.median(own) for own in times)
    gain = f"{theirs / ours:.2f}x" if same else "the answers differ"
    print(f"| {name} | {theirs:.2f} | {ours:.2f} | {gain} |", flush=True)
    return same


def load(collections: list[Collection[Any]], count: int) -> None:
    first, more = list(invoices(0, count)), list(invoices(count, count // 50))
    for collection in collections:
        collection.drop()
        collection.insert_many(first)
        for key in (["firm", "at"], "tags", "project", "parts.due"):
            collection.create_index(key)
    report("text: build", lambda c: c.create_index([("memo", "text")]), collections, False)
    report("text: insert", lambda c: c.insert_many(more).acknowledged, collections, False)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--mongodb", required=True, help="URI")
    parser.add_argument("--underway", required=True, help="URI")
    parser.add_argument("--documents", type=int, default=300_000)
    parser.add_argument("--reuse", action="store_true", help="keep the data of the last run")
    parser.add_argument("--only", default="", help="a regular expression for the kinds to time")
    options = parser.parse_args()
    collections = [
        MongoClient[Any](uri, w="majority").compare_searches[f"invoices{options.documents}"]
        for uri in (options.mongodb, options.underway)
    ]
    print("| Kind | MongoDB, ms | Underway, ms | Gain |\n|---|--:|--:|--:|")
    if not options.reuse:
        load(collections, options.documents)
    chosen = [name for name in KINDS if re.search(options.only, name)]
    same = [report(name, KINDS[name], collections, True) for name in chosen]
    sys.exit(0 if all(same) else 1)


if __name__ == "__main__":
    main()
