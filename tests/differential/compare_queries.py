"""Compare Underway's answers to random queries with those of a real mongod.

Usage: compare_queries.py --underway URI --mongodb URI [--seeds N] [--first-seed N]

Both get the same irregular documents in a scratch database. Only Underway gets indexes, since
MongoDB's own answers can change with them. Error codes are compared too.
"""

import argparse
import datetime
import random
import sys
import uuid
from collections import Counter

from bson import Binary, Decimal128, Int64, MaxKey, MinKey, Regex, encode, json_util
from pymongo import MongoClient
from pymongo.errors import OperationFailure

DOCUMENTS = 80
QUERIES = 300
PATHS = ["a", "a", "a", "b", "b", "c", "a.x", "a.x", "a.y", "b.x", "a.x.y", "a.0", "a.0.x", "b.1"]
SCALARS = [
    *[0, 1, 2] * 6,
    *[None, None, True, "", "a", "ab", "abc", "b", "é", -1, 255, 1.0, 1.5, -0.0, Int64(2)],
    *[Decimal128("1.50"), Decimal128("0.1"), 0.1, float("nan"), float("-inf"), MinKey(), MaxKey()],
    *[datetime.datetime(1969, 1, 1), datetime.datetime(2026, 1, 1), Binary(b"\x03", 128)],
]
TYPES = ["number", "int", "string", "null", "array", "object", 1, ["bool", "date"]]
SORT_REFUSALS = {"error 2", "error 16746"}  # Parallel arrays; an ambiguous position.


class Generator(random.Random):
    def some(self, make, counts=(0, 1, 2, 3)):
        return [make() for _ in range(self.choice(counts))]

    def value(self, depth, arrays=True):
        if depth == 0 or self.random() < 0.4:
            return self.choice(SCALARS)
        if arrays and self.random() < 0.5:
            return self.some(lambda: self.value(depth - 1))
        chances = {"x": 0.75, "y": 0.75, "0": 0.05}
        names = [name for name, chance in chances.items() if self.random() < chance]
        return {name: self.value(depth - 1, arrays and self.random() < 0.5) for name in names}

    def document(self, number, with_arrays):
        names = self.choice(["abc", "abc", "cba", "ab", "ac", "b", ""])
        depths = {"a": 3, "b": 2, "c": 1}
        return {"_id": number} | {n: self.value(depths[n], n in with_arrays) for n in names}

    def operand(self):
        return self.value(self.choice([0, 0, 0, 1, 2]))

    def member(self):
        return Regex("^ab") if self.random() < 0.1 else self.operand()

    def operator(self, depth):
        makers = [
            *[lambda: {self.choice(["$eq", "$ne", "$gt", "$gte", "$lt", "$lte"]): self.operand()}]
            * 6,
            *[lambda: {self.choice(["$in", "$nin", "$all"]): self.some(self.member)}] * 3,
            lambda: {"$exists": self.choice([True, False])},
            lambda: {"$type": self.choice(TYPES)},
            lambda: {"$regex": self.choice(["^a", "^ab?", "b$", "^é*", "^c|b"])},
            lambda: {"$size": self.randrange(3)},
            lambda: {"$mod": [self.choice([2, -3, 2.5]), self.choice([0, 1, -1])]},
            lambda: {
                self.choice(["$bitsAllSet", "$bitsAnyClear"]): self.choice([3, [1], [70], []])
            },
        ]
        if depth > 0:
            makers += [
                lambda: {"$not": self.operators(depth - 1)},
                lambda: {"$elemMatch": self.operators(depth - 1)},
                lambda: {"$elemMatch": self.filter(depth - 1, ["x", "y", "x.y", "0"])},
            ]
        return self.choice(makers)()

    def operators(self, depth):
        return self.operator(depth) | (self.operator(depth) if self.random() < 0.25 else {})

    def filter(self, depth, paths=PATHS):
        spec = {}
        for _ in range(self.choice([0, 1, 1, 1, 1, 2, 2])):
            if depth > 0 and self.random() < 0.2:
                clauses = self.some(lambda: self.filter(depth - 1, paths), (1, 2, 3))
                spec[self.choice(["$or", "$or", "$and", "$nor"])] = clauses
            else:
                literal = self.random() < 0.25
                spec[self.choice(paths)] = self.member() if literal else self.operators(depth)
        return spec

    def pattern(self):
        return {self.choice(PATHS): self.choice([1, -1]) for _ in range(self.choice([1, 1, 2]))}

    def command(self):
        kind = self.randrange(6)
        if kind == 0:
            return {"distinct": "c", "key": self.choice(PATHS), "query": self.filter(1)}
        if kind == 1:
            return {"count": "c", "query": self.filter(2)}
        sort = self.pattern() if kind == 2 else {}
        return {"find": "c", "filter": self.filter(2), "sort": sort | {"_id": 1}, "batchSize": 999}


def canonical(value):
    """Which of several equal numbers distinct returns is not defined."""
    if isinstance(value, dict):
        return {name: canonical(part) for name, part in value.items()}
    if isinstance(value, list):
        return [canonical(part) for part in value]
    if isinstance(value, Decimal128):
        return "decimal 0.1" if value == Decimal128("0.1") else float(value.to_decimal())
    return value + 0.0 if isinstance(value, int | float) and not isinstance(value, bool) else value


def answer(database, command):
    try:
        reply = database.command(command)
    except OperationFailure as error:
        return f"error {error.code}"
    if "values" in reply:
        return sorted(json_util.dumps(canonical(value)) for value in reply["values"])
    if "n" in reply:
        return reply["n"]
    return [(found["_id"], hash(encode(found))) for found in reply["cursor"]["firstBatch"]]


def load(generator, ours, theirs):
    with_arrays = generator.choice(["", "a", "a", "b", "ab", "abc"])
    documents = [generator.document(number, with_arrays) for number in range(DOCUMENTS)]
    for database in (ours, theirs):
        database.drop_collection("c")
    if generator.random() < 0.5:
        ours.command("create", "c", storageFormat=2, clusterBy=generator.choice(["a", "b", "a.x"]))
    for database in (ours, theirs):
        database.c.insert_many(documents)
    for _ in range(4):
        try:
            ours.c.create_index(list(generator.pattern().items()), sparse=generator.random() < 0.2)
        except OperationFailure as error:
            # Parallel arrays, an ambiguous position, or the same key as before.
            if error.code not in (171, 16746, 85, 86):
                raise
    return documents


def judge(command, got, wanted):
    if got == wanted:
        return "same"
    # MongoDB sees parallel arrays in more of the sorts that name a position.
    positional = any(char.isdigit() for path in command.get("sort", {}) for char in path)
    if positional and {str(got), str(wanted)} == SORT_REFUSALS:
        return "refused for the other reason"
    return "refused only by MongoDB" if positional and wanted == "error 2" else "different"


def report(seed, command, got, wanted, documents):
    print(f"seed {seed}: {json_util.dumps(command)}")
    if "find" in command and isinstance(got, list) and isinstance(wanted, list):
        differing = sorted(set(got) ^ set(wanted))[:2]
        differing = differing or next(p for p in zip(got, wanted, strict=True) if p[0] != p[1])
        for found in differing:
            places = [side.index(found) if found in side else None for side in (got, wanted)]
            print(f"  at {places[0]}, not {places[1]}: {json_util.dumps(documents[found[0]])}")
    else:
        print(f"  Underway {got}\n  MongoDB  {wanted}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--underway", required=True)
    parser.add_argument("--mongodb", required=True)
    parser.add_argument("--seeds", type=int, default=20)
    parser.add_argument("--first-seed", type=int, default=0)
    args = parser.parse_args()
    name = f"compare_{uuid.uuid4().hex[:12]}"
    tally = Counter()
    with MongoClient(args.underway) as underway, MongoClient(args.mongodb) as mongodb:
        ours, theirs = underway[name], mongodb[name]
        for seed in range(args.first_seed, args.first_seed + args.seeds):
            generator = Generator(seed)
            documents = load(generator, ours, theirs)
            for _ in range(QUERIES):
                command = generator.command()
                got, wanted = answer(ours, command), answer(theirs, command)
                verdict = judge(command, got, wanted)
                tally[verdict] += 1
                if verdict == "different":
                    report(seed, command, got, wanted, documents)
        underway.drop_database(name)
        mongodb.drop_database(name)
    print(", ".join(f"{count} {verdict}" for verdict, count in tally.most_common()))
    return 1 if tally["different"] else 0


if __name__ == "__main__":
    sys.exit(main())
