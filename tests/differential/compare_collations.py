"""Compare Underway's answers to random collated requests with those of a real mongod.

Usage: compare_collations.py --underway URI --mongodb URI [--seeds N] [--first-seed N]

Only Underway gets indexes, of several collations, both ready and unfinished. Some seeds give both
servers a default collation, and some run Underway's requests in transactions.
"""

import argparse
import sys
import uuid

import compare_queries
from bson import json_util
from pymongo import MongoClient
from pymongo.errors import OperationFailure

DOCUMENTS = 60
SIMPLE = {"locale": "simple"}
COLLATIONS = [
    *({"locale": "en", "strength": strength} for strength in (1, 1, 2, 2, 3, 5)),
    {"locale": "en", "strength": 1, "caseLevel": True, "caseFirst": "upper"},
    {"locale": "en_US", "strength": 2, "numericOrdering": True, "alternate": "shifted"},
    {"locale": "de@collation=phonebook", "strength": 1},
    {"locale": "fr", "backwards": True, "normalization": True},
    {"locale": "sv", "strength": 2},
]
# Every ICU since 57 orders these alike.
WORDS = ["", "a", "A", "á", "ä", "ae", "ab", "AB", "a b", "a\0b", "b", "B", "2", "02", "10", "z"]
WORDS += ["coté", "côte", "e\u0301", "é"]


class Generator(compare_queries.Generator):
    def value(self, depth, arrays=True):
        if depth == 0 or self.random() < 0.3:
            return self.choice([*WORDS, None, 1, 2, True])
        return super().value(depth, arrays)

    def operator(self, depth):
        """MongoDB's index on _id misses matches of one pattern."""
        operator = super().operator(depth)
        return {"$regex": "^é"} if operator == {"$regex": "^é*"} else operator

    def word(self):
        return self.choice(WORDS)

    def pattern(self):
        paths = self.sample(["a", "b", "c", "s", "s", "t", "a.x", "_id"], self.choice([1, 1, 2]))
        return {path: self.choice([1, -1]) for path in paths}

    def match(self):
        return self.choice(
            [
                *[lambda: self.filter(2)] * 2,
                *[lambda: self.filter(1, ["a", "b", "s", "s", "t", "_id"])] * 4,
                lambda: {self.choice(["s", "t", "_id"]): self.value(0)},
                lambda: {"$expr": {self.choice(["$eq", "$lt", "$gte"]): ["$s", self.word()]}},
                lambda: {"$or": [{self.choice("st"): self.word()} for _ in range(9)]},
                lambda: {
                    "$or": [{"s": {"$gt": w, "$lte": w + "z"}} for w in self.sample(WORDS, 8)]
                },
            ]
        )()

    def order(self):
        return self.pattern() | {"n": 1}

    def expression(self):
        words = self.sample(WORDS, 4)
        return self.choice(
            [
                *({name: ["$s", "$t"]} for name in ("$cmp", "$ne", "$min", "$max")),
                *({f"$set{name}": ["$l", words]} for name in ("Equals", "IsSubset", "Difference")),
                *({"$size": {name: ["$l", words]}} for name in ("$setUnion", "$setIntersection")),
                {"$cmp": [{"k": "$l"}, {"k": words}]},
                {"$in": ["$s", words]},
                {"$indexOfArray": ["$l", "$s"]},
                {"$sortArray": {"input": "$l", "sortBy": -1}},
                {"$minN": {"input": "$l", "n": 2}},
            ]
        )

    def stages(self):
        totals = {"n": {"$sum": "$n"}, "least": {"$min": "$t"}, "most": {"$max": "$t"}}
        totals["two"] = {"$maxN": {"input": "$t", "n": 2}}
        totals["top"] = {"$top": {"sortBy": {"t": 1, "n": 1}, "output": "$n"}}
        sizes = {"$set": {"all": {"$size": "$all"}}}
        join = {"from": "c", "as": "all"}
        same = [{"$match": {"$expr": {"$eq": ["$t", "$$s"]}}}]
        graph = {"startWith": "$s", "connectFromField": "s", "connectToField": "t", "maxDepth": 1}
        ranks = {"rank": {"$rank": {}}, "size": {"$sum": 1}}
        by_n = {"$sort": {"n": 1, "_id": 1}}
        by_top = {"$sort": {"top": 1}}
        key = self.choice(["$s", "$l", {"s": "$s", "t": "$t"}])
        return self.choice(
            [
                [{"$group": {"_id": key, "all": {"$addToSet": "$t"}, **totals}}, sizes, by_top],
                [{"$group": {"_id": "$s"}}, by_n],
                [{"$group": {"_id": "$s", **totals}}, {"$match": {"_id": self.word()}}],
                [{"$bucket": {"groupBy": "$s", "boundaries": ["a", "B", "d"], "default": 0}}],
                [{"$bucketAuto": {"groupBy": "$s", "buckets": 3}}],
                [{"$lookup": {"localField": "l", "foreignField": "s", **join}}, sizes, by_n],
                [{"$lookup": {"let": {"s": "$s"}, "pipeline": same, **join}}, sizes, by_n],
                [{"$graphLookup": graph | join}, sizes, by_n],
                [
                    {
                        "$setWindowFields": {
                            "partitionBy": "$s",
                            "sortBy": {"t": 1},
                            "output": ranks,
                        }
                    },
                    by_n,
                ],
                [{"$set": {"u": "$s"}}, {"$sort": {"u": -1, "n": 1}}, {"$limit": 9}],
                *[[by_n, {"$project": {"is": self.expression()}}]] * 4,
            ]
        )

    def update(self):
        words = self.sample(WORDS, 3)
        if self.random() < 0.2:
            return {"u": {"$set": {"l.$[e]": words[0]}}, "arrayFilters": [{"e": words[1]}]}
        changes = [
            *({name: {"s": words[0]}} for name in ("$set", "$min", "$max")),
            *({"$pull": {"l": test}} for test in (words[0], {"$in": words})),
            {"$pullAll": {"l": words}},
            {"$addToSet": {"l": {"$each": words}}},
            {"$push": {"l": {"$each": words, "$sort": 1, "$slice": 4}}},
            [{"$set": {"t": {"$cond": [{"$lt": ["$s", "$t"]}, "$s", words[0]]}}}],
        ]
        return {"u": self.choice(changes)}

    def command(self, options):
        query = self.match()
        kind = self.randrange(12)
        if kind == 0:
            return {"distinct": "c", "key": self.choice("stl"), "query": query, **options}
        if kind == 1:
            return {"count": "c", "query": query, **options}
        if kind == 2:
            statement = {"q": query, "multi": True, **self.update(), **options}
            return {"update": "c", "updates": [statement]}
        if kind == 3:
            rest = {"sort": self.order(), "update": {"$max": {"t": self.word()}}, **options}
            fields = {"l": {"$elemMatch": {"$eq": self.word()}}}
            return {"findAndModify": "c", "query": query, "fields": fields, **rest}
        if kind == 4:
            few = {"$and": [query, {"n": self.randrange(DOCUMENTS)}]}
            return {"delete": "c", "deletes": [{"q": few, "limit": 0, **options}]}
        if kind < 8:
            pipeline = [{"$match": query}, *self.stages()]
            return {"aggregate": "c", "pipeline": pipeline, "cursor": {}, **options}
        fields = self.choice([{}, {"_id": 0, "s": 1}])
        rest = {"projection": fields, "limit": self.choice([0, 5]), **options}
        return {"find": "c", "filter": query, "sort": self.order(), **rest}


def first_of_equals(theirs, options):
    """For each word, the first that equals it."""
    firsts = {"$map": {"input": WORDS, "in": {"$indexOfArray": [WORDS, "$$this"]}}}
    places = theirs.c.aggregate([{"$limit": 1}, {"$project": {"is": firsts}}], **options).next()
    return {word: WORDS[place] for word, place in zip(WORDS, places["is"], strict=True)}


def folded(value, firsts):
    """Which of several equal strings stands for them all is not defined."""
    if isinstance(value, dict):
        return {name: folded(part, firsts) for name, part in value.items()}
    if isinstance(value, list):
        return [folded(part, firsts) for part in value]
    return firsts.get(value, value) if isinstance(value, str) else value


def answer(database, command, firsts, transacts=False):
    try:
        with database.client.start_session() as session:
            if transacts:
                session.start_transaction()
            reply = database.command(command, session=session)
            if transacts:
                session.commit_transaction()
    except OperationFailure as error:
        return f"error {error.code}"
    if "values" in reply:
        return sorted(json_util.dumps(folded(value, firsts)) for value in reply["values"])
    if "cursor" in reply:
        rows = reply["cursor"]["firstBatch"]
        return json_util.dumps(folded(rows, firsts if "aggregate" in command else {}))
    # MongoDB's nModified counts a $push that changes nothing, so the documents are compared.
    stored = list(database.c.find().sort("n")) if "updates" in command else None
    return json_util.dumps([reply.get("n"), reply.get("value"), stored])


def load(generator, ours, theirs, collations):
    """Gives both the same documents."""
    default = {"collation": collations[0]} if generator.random() < 0.4 else {}
    clustering = {"storageFormat": 2, "clusterBy": generator.choice("ast")}
    ours.create_collection("c", **default, **generator.choice([{}, clustering]))
    theirs.create_collection("c", **default)
    with_arrays = generator.choice(["", "a", "b"])
    ids = [*dict.fromkeys(first_of_default(theirs)), *range(DOCUMENTS)]
    documents = [
        generator.document(ids[n], with_arrays)
        | {"n": n, "s": generator.value(0), "t": generator.word()}
        | {"l": generator.some(generator.word)}
        for n in range(DOCUMENTS)
    ]
    for database in (ours, theirs):
        database.c.insert_many(documents)
    for number in range(7):
        index = {"key": generator.pattern(), "name": str(number)}
        if "_id" in index["key"] or generator.random() < 0.5:
            index["key"]["n"] = 1
        index["collation"] = generator.choice(collations)
        if generator.random() < 0.25:
            index["partialFilterExpression"] = {"s": {"$gte": generator.word()}}
        unfinished = {"docsPerSecond": 1, "wait": False} if number == 6 else {}
        try:
            ours.command("createIndexes", "c", indexes=[index], **unfinished)
        except OperationFailure as error:
            if error.code != 85:  # The same definition as before.
                raise


def first_of_default(theirs):
    """Words that may all be _ids."""
    theirs.c.insert_one({})
    firsts = first_of_equals(theirs, {})
    theirs.c.delete_one({})
    return firsts.values()


def differences(ours, theirs, seed, requests=300):
    """Yields a description of each. Both databases must lack the collection `c`."""
    generator = Generator(seed)
    first, second = generator.sample(COLLATIONS, 2)
    load(generator, ours, theirs, [first, first, first, second, SIMPLE])
    choices = [{}, *({"collation": each} for each in (first, first, first, second, SIMPLE))]
    choices = [(options, first_of_equals(theirs, options)) for options in choices]
    transacts = generator.random() < 0.3
    for _ in range(requests):
        options, firsts = generator.choice(choices)
        command = generator.command(options)
        got, wanted = answer(ours, command, firsts, transacts), answer(theirs, command, firsts)
        if got != wanted:
            yield f"seed {seed}: {json_util.dumps(command)}\n  Underway {got}\n  MongoDB  {wanted}"
    if not ours.command("validate", "c")["valid"]:
        yield f"seed {seed}: an index is wrong"
    for database in (ours, theirs):
        database.drop_collection("c")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--underway", required=True)
    parser.add_argument("--mongodb", required=True)
    parser.add_argument("--seeds", type=int, default=20)
    parser.add_argument("--first-seed", type=int, default=0)
    args = parser.parse_args()
    name = f"compare_{uuid.uuid4().hex[:12]}"
    count = 0
    with MongoClient(args.underway) as underway, MongoClient(args.mongodb) as mongodb:
        for seed in range(args.first_seed, args.first_seed + args.seeds):
            for difference in differences(underway[name], mongodb[name], seed):
                count += 1
                print(difference)
    print(f"{count} different")
    return 1 if count else 0


if __name__ == "__main__":
    sys.exit(main())
