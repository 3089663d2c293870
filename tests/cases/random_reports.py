"""Seeded random cases for the stages and accumulators of reports, without answers."""

import random
from datetime import datetime, timedelta

from bson import Decimal128, Int64

NUMBERS = [0, 1, 2, 3, 7, -4, 40, 0.5, 2.25, -1.5, 1250.0, Int64(9), Int64(2**40)]
VALUES = [*NUMBERS, None, None, "a", "b", Decimal128("19.5"), {"x": 1}, [5, 6], True]
SERIES = "R5 R10 R20 R40 R80 1-2-5 E6 E12 E24 E48 E96 E192 POWERSOF2".split()
PLAIN = "$sum $avg $min $max $first $last $push $stdDevPop $stdDevSamp".split()
BY_ID = {"$sort": {"_id": 1}}
SHARED = {"ordered": True, "indexes": [{"key": {"k": 1, "t": 1}, "name": "k_t"}]}
TOPICS = ["accumulator", "summary", "bucket", "window", "fill", "densify", "graph", "literal"]


class Generator(random.Random):
    def rarely(self, usual, *odd):
        return self.choice(odd) if self.random() < 0.04 else usual

    def maybe(self, **options):
        return {name: value for name, value in options.items() if self.random() < 0.6}

    def documents(self):
        """`t` and `at` are unique, `x` has ties, and the others may be missing."""
        times = self.sample(range(30), self.randint(1, 9))
        return [
            {
                "_id": i,
                "t": t,
                "at": datetime(2026, 1, 10) + timedelta(hours=36 * t),
                "x": self.randint(0, 5),
            }
            | self.maybe(k=self.choice("pq"), n=self.choice(NUMBERS), a=self.choice(VALUES))
            for i, t in enumerate(times)
        ]

    def counted(self, source):
        n = self.rarely(self.randint(1, 4), 0, 1.5, "2", None, {"$add": [1, 1]})
        fractions = self.rarely(self.sample([0, 0.1, 0.25, 0.5, 0.9, 1], 2), [], [2], ["a"], 0.5)
        estimated = {"input": source, "method": self.rarely("approximate", "exact")}
        name = self.choice(["$firstN", "$lastN", "$minN", "$maxN"])
        return self.choice(
            [
                *[{name: {"input": source, "n": n}}] * 2,
                {"$median": estimated},
                {"$percentile": estimated | {"p": fractions}},
            ]
        )

    def call(self):
        field = self.choice(["$n", "$a"])
        order = {self.choice("xnk"): self.choice([1, -1]), "_id": self.choice([1, -1])}
        ranked = {"sortBy": order, "output": self.choice([field, ["$_id", field]])}
        return self.choice(
            [
                *[self.counted(field), {self.choice(PLAIN): field}] * 2,
                {self.choice(["$top", "$bottom"]): ranked},
                {self.choice(["$topN", "$bottomN"]): ranked | {"n": self.randint(1, 3)}},
            ]
        )

    def accumulator(self):
        return [BY_ID, {"$group": {"_id": self.choice(["$k", None]), "r": self.call()}}, BY_ID]

    def summary(self):
        source = self.choice([["$n", "$a", "$x", "$t"], ["$x", "$t"], self.rarely([], "$a")])
        deviation = {self.choice(["$stdDevPop", "$stdDevSamp"]): self.choice([source, "$a"])}
        return [BY_ID, {"$project": {"r": self.choice([self.counted(source), deviation])}}]

    def bucket(self):
        output = self.maybe(output={"r": self.choice([{"$sum": "$n"}, {"$max": "$a"}])})
        if self.random() < 0.4:
            edges = self.rarely(sorted(self.sample(NUMBERS, self.randint(2, 6))), [1], [2, 1])
            spec = {"groupBy": self.choice(["$x", "$n", "$a"]), "boundaries": edges}
            other = self.rarely(self.choice(["other", None, -9]), 1)
            return [{"$bucket": spec | output | self.rarely({"default": other}, {})}]
        spec = {"groupBy": self.choice(["$x", "$t", "$a"]), "buckets": self.randint(1, 5)}
        if self.random() < 0.6:
            scaled = {"$multiply": [self.choice(["$x", "$t"]), self.choice([1, 7, 113, 20.5])]}
            spec |= {"groupBy": self.rarely(scaled, "$n"), "granularity": self.choice(SERIES)}
        return [{"$bucketAuto": spec | output}]

    def bounds(self, field):
        low, high = sorted(self.choices(range(-4, 5), k=2))
        pair = [self.choice([low or "current", low, "unbounded"]), self.choice([high, "unbounded"])]
        pair = self.rarely(pair, [1, 0], [0], [-0.5, 1.5], ["a", 1])
        by_value = {"range": pair} | ({"unit": "day"} if field == "at" else {})
        return {"window": self.choice([{"documents": pair}, by_value])}

    def window_function(self, field):
        curve = {"input": "$x"} | ({"unit": "hour"} if field == "at" else {})
        weight = self.choice([{"N": 3}, {"alpha": 0.25}])
        shift = {"output": "$a", "by": self.randint(-2, 2)} | self.maybe(default="none")
        return self.choice(
            [
                *[self.call() | self.bounds(field)] * 8,
                self.call(),
                {"$count": {}} | self.bounds(field),
                {self.choice(["$covariancePop", "$covarianceSamp"]): ["$x", "$n"]}
                | self.bounds(field),
                {self.choice(["$derivative", "$integral"]): curve} | self.bounds(field),
                {self.choice(["$rank", "$denseRank", "$documentNumber"]): {}},
                {"$shift": shift},
                {"$expMovingAvg": {"input": "$n"} | self.rarely(weight, {}, {"alpha": 1})},
                self.choice([{"$locf": "$a"}, {"$linearFill": self.rarely("$n", "$a")}]),
            ]
        )

    def window(self):
        field = self.choice(["t", "at"])
        partition = self.rarely(self.choice(["$k", {"$mod": ["$x", 2]}, {"k": "$k"}]), "$a")
        output = {self.rarely("r", "a.r", "n"): self.window_function(field)}
        after = []
        if self.random() < 0.2:  # Only these do not depend on the order of ties.
            field = "x"
            near = {"window": {"range": [-1, self.randint(-1, 1)]}}
            output = {
                "r": {"$addToSet": "$a"} | near,
                "s": {self.choice(["$rank", "$denseRank"]): {}},
            }
            after = [{"$project": {"s": 1, "set": {"$sortArray": {"input": "$r", "sortBy": 1}}}}]
        spec = {"sortBy": {field: self.choice([1, 1, 1, -1])}, "output": output}
        return [{"$setWindowFields": spec | self.maybe(partitionBy=partition)}, *after, BY_ID]

    def fill(self):
        how = self.choice([{"method": "locf"}, {"method": "linear"}, {"value": "$x"}])
        spec = {
            "sortBy": {self.choice(["t", "at"]): self.choice([1, -1])},
            "output": {self.choice("nna"): self.rarely(how, {"method": "next"})},
        }
        parts = [{"partitionBy": "$k"}, {"partitionByFields": self.choice([["k"], ["k", "x"]])}]
        return [{"$fill": spec | self.choice([{}, {}, *parts])}, BY_ID]

    def densify(self):
        field = self.choice(["x", "n", "at"])
        steps = {"step": self.rarely(self.choice([1, 2, 3, 1.5]), 0, "1")}
        edges = sorted(self.sample(range(-2, 9), 2))
        if field == "at":
            steps = {"step": self.randint(1, 2), "unit": self.choice(["week", "month"])}
            edges = [datetime(2026, 1, 10) + timedelta(days=9 * edge) for edge in edges]
        steps["bounds"] = self.choice(["full", "partition", edges])
        spec = {"field": field, "range": steps} | self.maybe(partitionByFields=["k"])
        return [
            {"$match": {"n": {"$not": {"$gt": 10}}}},
            {"$densify": spec},
            {"$sort": {"k": 1, field: 1, "_id": 1}},
        ]

    def graph(self):
        spec = {
            "from": "c",
            "startWith": self.choice(["$x", "$n", "$a", ["$x", "$t"]]),
            "connectFromField": self.choice(["x", "x", "n", "a", "a.x"]),
            "connectToField": self.choice(["_id", "_id", "x", "a"]),
            "as": "r",
        }
        spec |= self.maybe(
            maxDepth=self.rarely(self.randint(0, 2), -1, 0.5),
            depthField="depth",
            restrictSearchWithMatch={"t": {"$gt": 5}},
        )
        found = {"$sortArray": {"input": "$r", "sortBy": {"_id": 1}}}
        brief = {"$project": {"r._id": 1, "r.depth": 1}}
        return [BY_ID, {"$graphLookup": spec}, {"$set": {"r": found}}, brief]

    def literal(self):
        rows = self.rarely([{"x": 1}, {"x": {"$add": [1, 1]}, "y": "$$v"}], [], [1], {}, "$a")
        inner = [{"$documents": rows}, self.choice([{"$limit": 1}, {"$match": {"x": 2}}])]
        join = {"let": {"v": "$a"}, "pipeline": inner, "as": "r"}
        stage = self.choice(
            [
                {"$lookup": join},
                {"$lookup": join | {"localField": "x", "foreignField": "x"}},
                {"$unionWith": {"pipeline": [{"$documents": [{"x": 1}, {"x": 2}]}, inner[1]]}},
            ]
        )
        return [BY_ID, self.rarely(stage, inner[0])]


def generate(topic, seed):
    """The documents and the pipeline."""
    generator = Generator(seed)
    return generator.documents(), getattr(generator, topic)()
