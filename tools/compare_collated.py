"""Times collated requests on Underway and on MongoDB in turn, and checks that they answer alike.

Usage: compare_collated.py --underway URI --mongodb URI [--sizes 1000,500000]

It keeps its documents in the database compare_collated, for the next run.
"""

import argparse
import random
import statistics
import time
from collections.abc import Callable

from pymongo import MongoClient
from pymongo.collection import Collection
from shapes import WORDS, Document, skewed

CASELESS = {"locale": "en", "strength": 2}
RUNS = 3
Users = Collection[Document]
Request = Callable[[Users], object]


def user(rng: random.Random, number: int) -> Document:
    first, last, city = (WORDS[skewed(rng, count)] for count in (900, 5000, 200))
    name = f"{last} {first}".replace("e", rng.choice("eeeé"))
    return {
        "_id": number,
        "email": f"{first.title()}.{last}{number}@example.org",
        "name": rng.choice([name, name.title()]),
        "city": rng.choice([city, city.title(), city.upper()]),
        "notes": rng.randbytes(100).hex(),
    }


def pipeline(*stages: Document) -> Request:
    return lambda users: list(users.aggregate(list(stages), collation=CASELESS))


def build(users: Users) -> object:
    users.drop_indexes()
    return users.create_index("email", unique=True, collation=CASELESS)


def look_up(users: Users) -> object:
    emails = [each["email"].upper() for each in users.find({"_id": {"$lt": 500}}).sort("_id")]
    return [users.find_one({"email": email}, collation=CASELESS) for email in emails]


def sign_up(users: Users) -> object:
    for number in range(1, 201):
        users.insert_one({"_id": -number, "email": f"New{number}@example.org"})
    return users.delete_many({"_id": {"$lt": 0}}).deleted_count


REQUESTS: dict[str, Request] = {
    "count by an equality": pipeline({"$match": {"city": WORDS[3]}}, {"$count": "n"}),
    "count by $in of 50": pipeline({"$match": {"city": {"$in": WORDS[:50]}}}, {"$count": "n"}),
    "first 20 by name": pipeline({"$sort": {"name": 1, "_id": 1}}, {"$limit": 20}),
    "sort all by name": pipeline(
        {"$sort": {"name": 1, "_id": 1}}, {"$group": {"_id": 0, "last": {"$last": "$_id"}}}
    ),
    "group by city": pipeline({"$sortByCount": "$city"}, {"$unset": "_id"}),
    "distinct cities": lambda users: len(users.distinct("city", collation=CASELESS)),
    "build a unique index": build,
    "500 reads by that index": look_up,
    "200 inserts under it": sign_up,
}


def compare(name: str, request: Request, sides: list[Users]) -> None:
    times: list[list[float]] = [[], []]
    for _ in range(RUNS):
        answers = []
        for users, taken in zip(sides, times, strict=True):
            began = time.perf_counter()
            answers.append(request(users))
            taken.append(1000 * (time.perf_counter() - began))
        if answers[0] != answers[1]:
            raise SystemExit(f"the answers differ: {name}")
    ours, theirs = (f"{statistics.median(each):.1f} ({max(each):.1f})" for each in times)
    gain = statistics.median(times[1]) / statistics.median(times[0])
    print(f"| {name} | {ours} | {theirs} | {gain:.1f}x |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--underway", required=True)
    parser.add_argument("--mongodb", required=True)
    parser.add_argument("--sizes", default="1000,500000")
    args = parser.parse_args()
    clients: list[MongoClient[Document]] = [
        MongoClient(uri, journal=True) for uri in (args.underway, args.mongodb)
    ]
    for size in map(int, args.sizes.split(",")):
        sides = [client.compare_collated[f"users{size}"] for client in clients]
        for users in sides:
            if users.estimated_document_count() != size:
                users.drop()
                rng = random.Random(size)
                users.insert_many(user(rng, number) for number in range(size))
        print(f"{size} documents: Underway's and MongoDB's median (worst) ms, and the gain")
        for name, request in REQUESTS.items():
            compare(name, request, sides)


if __name__ == "__main__":
    main()
