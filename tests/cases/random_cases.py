"""Seeded random cases for expressions, projections, updates and pipelines, without answers."""

import random
from datetime import datetime

import random_reports
from bson import Decimal128, Int64, MaxKey, MinKey, ObjectId, Regex, Timestamp

INTEGERS = [0, 1, 2, 3, -1, -2, 5, 10, 2.0, Int64(1), Int64(4), Decimal128("2")]
NUMBERS = [
    *INTEGERS,
    *[2**31 - 1, -(2**31), Int64(2**63 - 1), Int64(-(2**63)), Int64(2**53 + 1), 1250, -17],
    *[0.5, -2.5, 2.675, 0.1, -0.0, 1e18, 1e300, float("inf"), float("nan")],
    *map(Decimal128, ["19.99", "-0.005", "2.50", "0", "1E+3", "1E+40", "NaN", "-Infinity"]),
]
STRINGS = ["", "a", "b", "ab", "a,b,,c", "  Abc ", "héllo wörld", "aXbXc", "X", ",", "l"]
TEXTS = ["12", "-7", "+3", "1.50", "1e3", " 1", "0x1F", "abc", "", "9999999999", "Infinity", "NaN"]
DATE_TEXTS = [
    *["2026-03-01", "2026-03-01T10:20:30", "2026-03-01T10:20:30.5Z", "2026-03-01 10:20"],
    *["2026-07-01T10:20:30.123456+02:00", "2026-02-30", "2026-13-01", "March 5, 2026"],
    *["2026/03/01", "03/04/2026", "20260301", "5 Mar 2026", "2026-03", "2026-03-29T02:30:00"],
]
DATES = [
    *[datetime(2026, 1, 31, 23, 30), datetime(2024, 2, 29, 12), datetime(2021, 1, 3, 5, 6, 7)],
    *[datetime(2026, 3, 28, 1, 30), datetime(2026, 10, 24, 0, 30), datetime(2026, 11, 1, 5, 45)],
    *[datetime(1969, 12, 31, 23, 59, 59), datetime(2024, 12, 30), datetime(1999, 7, 4, 9)],
]
ZONES = ["UTC", "+01:00", "-0330", "+05", "Europe/Berlin", "America/New_York", "Asia/Kolkata"]
UNITS = ["millisecond", "second", "minute", "hour", "day", "week", "month", "quarter", "year"]
DOCUMENTS = [{}, {"a": 1}, {"a": 2, "b": "x"}, {"b": {"a": 1}}, {"a": [1, 2], "c": None}]
ARRAYS = [[], [1], [3, 1, 2], [1, 1.0, "a", None], [[1], [2, 3]], [0, 5], DOCUMENTS[1:], ["b", "a"]]
ODD = [None, True, False, MinKey(), MaxKey(), ObjectId("65" * 12), Timestamp(5, 1), b"\1"]
ANY = [*INTEGERS, 0.5, *STRINGS[:4], *DATES[:2], *DOCUMENTS, *ARRAYS, *ODD]
PAIRS = [[], [["a", 1], ["b", 2], ["a", 3]], [{"k": "a", "v": 1}], [["a"]], [{"k": 1, "v": 1}]]
PATTERNS = ["a", "(a)(x)?", "^A", "l*", "", Regex("[aö]"), Regex("x", "i"), "("]
TYPES = ["int", "long", "double", "decimal", "string", "bool", "date", "objectId", 16, "array"]
FORMATS = ["%Y-%m-%d", "%H:%M:%S.%L %z %Z", "%j %w %U %%", "%G-W%V-%u", "%b %B", "%q"]
CONVERTIBLE = [*NUMBERS, *TEXTS, *DATE_TEXTS, *DATES[:2], *ODD, "65" * 12]
WEEKDAYS = ["mon", "Friday", "sunday"]
DATE_PARTS = "$year $month $dayOfMonth $hour $minute $second $millisecond $dayOfYear $dayOfWeek"

# Operators, and the values of each operand. A name that ends in "?" may be left out, and so may
# the operands after None.
SIGNATURES = {
    "$add $multiply $sum $avg $min $max": [NUMBERS, NUMBERS, None, NUMBERS],
    "$add $subtract": [DATES, [*NUMBERS, *DATES]],
    "$subtract $divide $mod $pow $log": [NUMBERS, NUMBERS],
    "$abs $ceil $floor $sqrt $exp $ln $log10": [NUMBERS],
    "$round $trunc": [NUMBERS, None, INTEGERS],
    "$eq $ne $lt $lte $gt $gte $cmp $and $or $ifNull": [ANY, ANY],
    "$not $isArray $isNumber $type $bsonSize $binarySize": [ANY],
    "$cond": [ANY, ANY, ANY],
    "$first $last $size $reverseArray $anyElementTrue $allElementsTrue $sum $avg $max": [ARRAYS],
    "$arrayElemAt": [ARRAYS, INTEGERS],
    "$slice": [ARRAYS, INTEGERS, None, INTEGERS],
    "$in": [ANY, ARRAYS],
    "$indexOfArray": [ARRAYS, INTEGERS, None, INTEGERS, INTEGERS],
    "$range": [INTEGERS, INTEGERS, None, INTEGERS],
    "$concatArrays $setUnion $setIntersection $setDifference $setEquals $setIsSubset": [ARRAYS] * 2,
    "$mergeObjects": [DOCUMENTS, None, DOCUMENTS],
    "$objectToArray": [DOCUMENTS],
    "$arrayToObject": [PAIRS],
    "$concat $strcasecmp $split": [STRINGS, STRINGS],
    "$toUpper $toLower $strLenBytes $strLenCP": [STRINGS],
    "$substr $substrBytes $substrCP": [STRINGS, INTEGERS, INTEGERS],
    "$indexOfBytes $indexOfCP": [STRINGS, STRINGS, None, INTEGERS, INTEGERS],
    "$toInt $toLong $toDouble $toDecimal $toString $toBool $toDate $toObjectId": [CONVERTIBLE],
    "$convert": {"input": CONVERTIBLE, "to": TYPES, "onError?": ANY, "onNull?": ANY},
    "$trim $ltrim $rtrim": {"input": STRINGS, "chars?": STRINGS},
    "$replaceOne $replaceAll": {"input": STRINGS, "find": STRINGS, "replacement": STRINGS},
    "$regexMatch $regexFind $regexFindAll": {
        "input": STRINGS,
        "regex": PATTERNS,
        "options?": ["i"],
    },
    f"{DATE_PARTS} $week $isoWeek $isoWeekYear $isoDayOfWeek": {"date": DATES, "timezone?": ZONES},
    "$dateToParts": {"date": DATES, "timezone?": ZONES, "iso8601?": [True, False]},
    "$dateToString": {"date": DATES, "format?": FORMATS, "timezone?": ZONES, "onNull?": ANY},
    "$dateFromString": {"dateString": DATE_TEXTS, "timezone?": ZONES, "onError?": ANY},
    "$dateFromString ": {
        "dateString": ["01.03.2026", "1.3.2026", "2026-09-7", "31.02.2026", "2026/3/1 10:05 +0130"],
        "format": ["%d.%m.%Y", "%G-%V-%u", "%Y/%m/%d %H:%M %z"],
    },
    "$dateFromParts": {"year": [2026, 1970, 0], "month?": INTEGERS, "day?": [29, 31, -3]}
    | {"hour?": INTEGERS, "millisecond?": [1250, -17], "timezone?": ZONES},
    "$dateFromParts ": {"isoWeekYear": [2021, 2026], "isoWeek?": INTEGERS, "isoDayOfWeek?": [7, 0]},
    "$dateAdd $dateSubtract": {"startDate": DATES, "unit": UNITS, "amount": INTEGERS}
    | {"timezone?": ZONES},
    "$dateDiff": {"startDate": DATES, "endDate": DATES, "unit": UNITS}
    | {"timezone?": ZONES, "startOfWeek?": WEEKDAYS},
    "$dateTrunc": {"date": DATES, "unit": UNITS, "binSize?": INTEGERS}
    | {"timezone?": ZONES, "startOfWeek?": WEEKDAYS},
}
# Expressions over the irregular fields a, b and c.
FORMS = [
    *["$a.b", "$a.a.b", "$a.0", ["$a", "$b.c"], {"x": "$a.b", "y": {"z": "$c"}}, "$$ROOT.a"],
    {"$map": {"input": "$a", "as": "e", "in": "$$e.b"}},
    {"$filter": {"input": "$a", "cond": {"$gt": ["$$this", 1]}, "limit": "$b"}},
    {"$reduce": {"input": "$a", "initialValue": "$b", "in": ["$$value", "$$this"]}},
    {"$let": {"vars": {"x": "$a", "y": "$b"}, "in": {"$ifNull": ["$$x.a", "$$y", "$$REMOVE"]}}},
    {"$switch": {"branches": [{"case": "$a", "then": "$b"}, {"case": "$b", "then": 1}]}},
    {"$sortArray": {"input": "$a", "sortBy": {"b": -1}}},
    {"$sortArray": {"input": "$a", "sortBy": 1}},
    {"$zip": {"inputs": ["$a", [7]], "useLongestLength": True, "defaults": ["$b", 0]}},
    {"$getField": {"field": "b", "input": "$a"}},
    {"$setField": {"field": "b", "input": "$a", "value": "$c"}},
]
CONDITIONS = [1, 2, {"$gt": 1}, {"$in": [1, "x"]}, {"$ne": 1}, {"b": 1}, {"a": {"$gte": 1}}, None]
ACCUMULATORS = ["$sum", "$avg", "$min", "$max", "$first", "$last", "$push"]


class Generator:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.pick = self.random.choice

    def chance(self, probability):
        return self.random.random() < probability

    def several(self, make, least=1, most=3):
        return [make() for _ in range(self.random.randint(least, most))]

    def value(self, depth=2):
        kind = self.random.random()
        if depth == 0 or kind < 0.35:
            return self.pick([1, 2, 3, 2.5, Int64(7), Decimal128("1.10"), "x", None, 1, 2])
        if kind < 0.65:
            return self.fields(depth - 1)
        return self.several(lambda: self.value(depth - self.pick([0, 1, 1])), 0, 3)

    def fields(self, depth=2):
        names = self.random.sample("abc", self.pick([1, 2, 2, 3, 3]))
        return {name: self.value(depth) for name in names}

    def documents(self, count):
        return [{"_id": index} | self.fields() for index in range(count)]

    def path(self, parts="abc"):
        return ".".join(
            [self.pick("abc"), *self.several(lambda: self.pick(parts), 0, self.pick([0, 1, 2]))]
        )

    def expression(self):
        if self.chance(0.1):
            return self.projected(self.documents(1)[0], self.pick(FORMS))
        names, operands = self.pick(list(SIGNATURES.items()))
        document = {"_id": 0}

        def operand(values):
            name = f"f{self.random.randrange(10**6)}"
            if not self.chance(0.02):
                document[name] = self.pick(ANY + [None] * 15 if self.chance(0.06) else values)
            return f"${name}"

        if isinstance(operands, dict):
            given = [name for name in operands if not name.endswith("?") or self.chance(0.5)]
            arguments = {name.rstrip("?"): operand(operands[name]) for name in given}
        else:
            if None in operands and self.chance(0.5):
                operands = operands[: operands.index(None)]
            arguments = [operand(values) for values in operands if values]
        name = self.pick(names.split())
        if name in ("$setUnion", "$setIntersection", "$setDifference"):  # Their order is free.
            return self.projected(
                document, {"$sortArray": {"input": {name: arguments}, "sortBy": 1}}
            )
        return self.projected(document, {name: arguments})

    @staticmethod
    def projected(document, expression):
        return aggregate([document], [{"$project": {"_id": 0, "r": expression}}])

    def shape(self, choices):
        spec = {self.path(): self.pick(choices) for _ in range(self.pick([1, 2, 3]))}
        return spec | ({"_id": self.pick([0, 1])} if self.chance(0.3) else {})

    def projection(self):
        special = [{"$slice": 1}, {"$slice": -2}, {"$slice": [1, 1]}, {"$elemMatch": {"$gt": 1}}]
        choices = self.pick([[1], [0], [1, 1, "$b", "$a.b", *special], [0, 0, *special], special])
        command = {"find": "c", "projection": self.shape(choices)}
        if self.chance(0.15):
            path = self.path()
            command |= {"filter": {path: {"$gte": 1}}, "projection": {f"{path}.$": 1}}
        return {"documents": self.documents(2), "command": command}

    def modifier(self):
        clauses = {"$slice": [-2, 0, 2], "$position": [0, -1, 9], "$sort": [1, -1, {"b": 1}]}
        each = {"$each": self.several(self.value, 0)}
        push = each | {
            name: self.pick(options) for name, options in clauses.items() if self.chance(0.4)
        }
        return self.pick(
            [
                *[
                    (name, self.value(1))
                    for name in ("$set", "$set", "$min", "$max", "$setOnInsert")
                ],
                *[(name, self.pick(NUMBERS)) for name in ("$inc", "$mul")],
                *[("$unset", 1), ("$rename", self.path("abc0")), ("$pop", self.pick([1, -1]))],
                *[("$push", self.value(1)), ("$push", push), ("$pull", self.pick(CONDITIONS))],
                *[("$addToSet", self.value(1)), ("$addToSet", each), ("$pullAll", each["$each"])],
                ("$bit", {self.pick(["and", "or", "xor"]): self.pick([6, Int64(5)])}),
            ]
        )

    def update(self):
        change = {}
        for name, argument in self.several(self.modifier, 1, self.pick([1, 1, 3])):
            path = self.path([*"abcabc0141", "$", "$[]", "$[]", "$[e]"])
            change.setdefault(name, {})["_id" if self.chance(0.02) else path] = argument
        statement = {"q": {}, "u": change}
        if "$[e]" in str(change):
            statement["arrayFilters"] = [{self.pick(["e", "e.b"]): self.pick(CONDITIONS)}]
        elif self.chance(0.1):
            statement["u"] = self.pick([self.fields(), {"b": 1, "_id": 0}, [self.reshape()]])
        if ".$'" in str(change) or ".$." in str(change):
            statement["q"] = {self.path(): {"$gte": 1}}
        elif self.chance(0.1):
            statement |= {"q": {"_id": 9, self.path(): self.pick(CONDITIONS)}, "upsert": True}
        return {"documents": self.documents(1), "command": {"update": "c", "updates": [statement]}}

    def array_test(self):
        number = self.random.randrange(5)
        numbers = self.several(lambda: self.random.randrange(5))
        return self.pick(
            [
                *[{name: number} for name in ("$eq", "$eq", "$gt", "$gte", "$lt", "$lte", "$ne")],
                *[{name: numbers} for name in ("$in", "$all")],
                *[{"$mod": [2, number % 2]}, {"$exists": True}, {"$type": "int"}],
                {"$elemMatch": {self.pick(["$gt", "$lte"]): number}},
            ]
        )

    def array_filter(self, depth):
        def condition():
            if depth and self.chance(0.4):
                clauses = self.several(lambda: self.array_filter(depth - 1))
                return self.pick(["$and", "$or"]), clauses
            if self.chance(0.1):
                tests = self.several(lambda: {"$elemMatch": {"x": self.array_test()}}, 1, 2)
                return "c", {"$all": tests}
            return self.pick(["a", "a", "a", "b", "c.x"]), {
                name: operand
                for test in self.several(self.array_test, 1, 2)
                for name, operand in test.items()
            }

        return dict(self.several(condition, 1, 2))

    def position(self):
        """Several conditions that each match in an array: which of them places `$`?"""
        a, b, c = (self.random.sample(range(5), 5) for _ in range(3))
        document = {"_id": 0, "a": a, "b": b, "c": [{"x": x} for x in c]}
        statement = {"q": self.array_filter(self.pick([0, 1, 2])), "u": {"$set": {"a.$": -1}}}
        return {"documents": [document], "command": {"update": "c", "updates": [statement]}}

    def reshape(self):
        computed = ["$a", "$b.c", "$a.b", {"$literal": 1}, "$$REMOVE", {"a": "$c"}, ["$b"]]
        return self.pick(
            [
                {"$project": self.shape([1, 1, *computed])},
                {"$project": self.shape([0])},
                {"$addFields": self.shape([5, {}, *computed])},
                {"$unset": self.several(self.path, 1, 2)},
                {"$replaceWith": {"$mergeObjects": [{"_id": "$_id", "a": "$b"}, {"b": "$a.a"}]}},
            ]
        )

    def stages(self):
        def field():
            return f"${self.path()}"

        key = self.pick([None, field(), {"a": field()}, {"a": field(), "b": field()}])
        unwind = {"path": field(), "preserveNullAndEmptyArrays": self.chance(0.5)}
        join = {"from": "c", "as": self.path()}
        direction = self.pick([1, -1])
        by_id = {"$sort": {"_id": direction}}
        # MongoDB sorts on an _id that is an array by another rule than on any other field.
        by_key = [{"$addFields": {"key": {"whole": "$_id"}}}, {"$sort": {"key": direction}}]
        equal = {"$match": {"$expr": {"$eq": [field(), "$$v"]}}}
        return self.pick(
            [
                [self.reshape()],
                [{"$match": {self.path(): self.pick(CONDITIONS)}}],
                [{"$unwind": unwind | ({"includeArrayIndex": "i"} if self.chance(0.5) else {})}],
                [{"$sort": {self.path(): self.pick([1, -1]), "_id": 1}}],
                [self.pick([{"$skip": 1}, {"$limit": 2}])],
                [{"$group": {"_id": key, "a": {self.pick(ACCUMULATORS): field()}}}, *by_key],
                [
                    {
                        "$lookup": join
                        | {
                            "localField": self.path(),
                            "foreignField": self.path(),
                            "pipeline": [by_id],
                        }
                    }
                ],
                [{"$lookup": join | {"let": {"v": field()}, "pipeline": [equal, by_id]}}],
                [{"$facet": {"a": [{"$count": "b"}], "b": [self.reshape()]}}],
                [{"$sortByCount": field()}, *by_key],
                [{"$unionWith": {"coll": "c", "pipeline": [by_id, {"$limit": 1}]}}],
            ]
        )

    def pipeline(self):
        stages = [stage for run in self.several(self.stages, 1, 2) for stage in run]
        return aggregate(self.documents(4), [{"$sort": {"_id": 1}}, *stages])


def aggregate(documents, pipeline):
    return {
        "documents": documents,
        "command": {"aggregate": "c", "pipeline": pipeline, "cursor": {}},
    }


TOPICS = ["expression", "projection", "update", "position", "pipeline", *random_reports.TOPICS]


def generate(topic, seed):
    case = {"name": f"{topic}/{seed}", "topic": topic}
    if topic in random_reports.TOPICS:
        return case | aggregate(*random_reports.generate(topic, seed)) | random_reports.SHARED
    return case | getattr(Generator(seed), topic)()
