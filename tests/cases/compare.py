#!/usr/bin/env python3
"""Run seeded random cases on Underway and on a MongoDB server, and print where they differ.

It fails on any difference that known_differences.py does not cover, and only counts the others.
With --record, also write the cases on which they agree in the format of run_cases.py, so that
the tests keep that agreement without needing MongoDB.
"""

import argparse
import sys
import uuid
from collections import Counter
from contextlib import contextmanager
from pathlib import Path

import known_differences
import random_cases
import run_cases
from bson.errors import InvalidBSON
from pymongo import MongoClient


@contextmanager
def scratch_database(uri):
    with MongoClient(uri) as client:
        name = f"compare_{uuid.uuid4().hex[:12]}"
        try:
            yield client[name]
        finally:
            client.drop_database(name)


def answer(db, case):
    with db.client.start_session(causal_consistency=False) as session:
        db.c.delete_many({})
        db.c.insert_many(case["documents"])
        try:
            result = run_cases.execute(db, session, case["command"])
        except InvalidBSON:
            return {"documents": ["a reply that is not valid BSON"]}
        if "update" in case["command"]:
            result["after"] = run_cases.execute(db, session, {"find": "c"})["documents"]
        return result


def verdict(case, expected, got):
    if run_cases.canonical(expected, case) == run_cases.canonical(got, case):
        return "same"
    if all("errorCode" in result or "writeErrors" in result for result in (expected, got)):
        return "other error code"
    return known_differences.explain(case, expected, got) or "different"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--underway", required=True, metavar="URI")
    parser.add_argument("--mongodb", required=True, metavar="URI")
    parser.add_argument("--topics", nargs="+", default=random_cases.TOPICS)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--count", type=int, default=1000, help="cases for each topic")
    parser.add_argument("--record", type=Path)
    args = parser.parse_args()

    agreed = []
    unexplained = 0
    with scratch_database(args.underway) as ours, scratch_database(args.mongodb) as theirs:
        for topic in args.topics:
            verdicts = Counter()
            for seed in range(args.first_seed, args.first_seed + args.count):
                case = random_cases.generate(topic, seed)
                case["expected"] = answer(theirs, case)
                got = answer(ours, case)
                result = verdict(case, case["expected"], got)
                verdicts[result] += 1
                if result == "same":
                    agreed.append(case)
                elif result == "different":
                    unexplained += 1
                    print(f"{result}: {run_cases.dumps(case | {'got': got})}")
            print(f"{topic}: {dict(verdicts)}")
    if args.record:
        args.record.write_text("".join(f"{run_cases.dumps(case)}\n" for case in agreed))
    return 1 if unexplained else 0


if __name__ == "__main__":
    sys.exit(main())
