"""Random text indexes, documents and searches, and their answers in a form that can be compared."""

import random

from pymongo.errors import OperationFailure

SCORE = {"$meta": "textScore"}
WORDS = """
    cake Cakes CAKE cheesecake shop shopping Shops coffee café CAFÉ cafe cafés tea the and Of will
    wills being be running runs naïve naive don't o'clock James'll x 42 3.14 e-mail a_b häuser Haus
    straße chevaux cheval élève Élevé книги Книга край ΟΔΟΣ οδός 東京 e\u0301te\u0301 été le und
""".split()  # noqa: SIM905
GAPS = [" "] * 12 + [", ", ". ", "-", "\n", "  ", "/", "\u00a0", "—", "«", "^", "'", "\u2019"]
LANGUAGES = ["english", "en", "none", "french", "DE", "russian", "spanish"]


class Case:
    def __init__(self, seed):
        self.chance = random.Random(seed)
        pick = self.chance.choice
        self.has_prefix, self.is_partial = seed % 3 == 1, seed % 5 == 4
        fields = pick([["title"], ["title", "body", "tags"], ["body", "parts.name"], ["$**"]])
        key = {"firm": pick([1, -1])} if self.has_prefix else {}
        key |= dict.fromkeys(fields, "text") | pick([{}, {"n": 1}, {"n": -1, "at.day": 1}])
        self.index = {"name": "words", "key": key}
        self.index |= pick([{}, {"weights": {"title": 7, "parts.name": 2}}])
        self.index |= pick([{}, {}, {"default_language": pick(LANGUAGES)}])
        self.index |= pick([{}, {}, {"language_override": "tongue"}])
        if self.is_partial:
            self.index["partialFilterExpression"] = {"n": {"$gt": 1}}

    def sometimes(self, share, **fields):
        return {name: value for name, value in fields.items() if self.chance.random() < share}

    def text(self, most):
        words = self.chance.choices(WORDS, k=self.chance.randint(0, most))
        return "".join(self.chance.choice(GAPS) + word for word in words)[1:]

    def language(self):
        pick = self.chance.choice
        return self.sometimes(0.15, language=pick(LANGUAGES), tongue=pick(LANGUAGES))

    def document(self, number):
        pick = self.chance.choice
        parts = [{"name": self.text(3), "note": self.text(2)} | self.language() for _ in range(2)]
        return {"_id": number, **self.language()} | self.sometimes(
            0.85,
            firm=pick([1, 1.0, "a", None]),
            n=pick(range(6)),
            title=pick([self.text(1), self.text(4), 42, {"x": self.text(2)}]),
            body=self.text(25),
            tags=[self.text(1), self.text(2), [self.text(2)], 7],
            parts=pick([parts, parts[0], [parts], self.text(2)]),
            at={"day": pick(range(3)), "pad": "." * pick([0, 200])},
        )

    def search(self):
        forms = ["{}"] * 8 + ["-{}", "-{}", '"{}"', '"{}"', '-"{}"', "- {}", '"{}', '{}-"tea"']
        count = self.chance.randint(1, 3)
        search = " ".join(form.format(self.text(2)) for form in self.chance.choices(forms, k=count))
        options = self.sometimes(
            0.2, language=self.chance.choice(LANGUAGES), caseSensitive=True, diacriticSensitive=True
        )
        return {"$search": search} | {f"${name}": value for name, value in options.items()}

    def filter(self):
        pick = self.chance.choice
        query = {"$text": self.search()}
        if self.has_prefix:
            query["firm"] = pick([1, "a", None])
        if self.is_partial:
            return query | {"n": {"$gt": pick([1, 3])}}
        return query | pick([{}, {}, {"n": {"$gt": 2}}, {"n": None}, {"at.day": 1}, {"tags": 7}])

    def read(self):
        query = self.filter()
        match, best = {"$match": query}, {"s": SCORE, "_id": 1}
        scored, by_id = {"$addFields": {"s": SCORE}}, {"$sort": {"_id": 1}}
        pipelines = [
            [scored, {"$sort": {"s": -1, "_id": 1}}, {"$skip": 1}, {"$limit": 3}],
            [{"$project": {"n": 1}}, {"$sort": best}],
            [{"$project": {"s": SCORE}}, {"$match": {"s": {"$gt": 1}}}, by_id],
            [by_id, {"$unwind": "$tags"}, {"$replaceWith": {"all": "$$ROOT"}}, scored],
            [{"$group": {"_id": "$n", "best": {"$max": SCORE}}}, by_id],
            [{"$facet": {"page": [{"$sort": best}, {"$limit": 2}], "all": [{"$count": "n"}]}}],
            [{"$count": "n"}],
        ]
        finds = [
            {"projection": {"s": SCORE}, "sort": {"_id": 1}},
            {"projection": {"s": SCORE, "body": 0}, "sort": best, "limit": 4, "skip": 1},
            {"projection": {"_id": 0, "s": SCORE, "none": 1}, "sort": {"s": SCORE}, "limit": 2},
            {"sort": {"n": 1} | best},
        ]
        commands = [{"aggregate": "c", "pipeline": [match, *p], "cursor": {}} for p in pipelines]
        commands += [{"find": "c", "filter": query, **options} for options in finds]
        commands += [{"count": "c", "query": query}, {"distinct": "c", "key": "n", "query": query}]
        if not self.has_prefix and not self.is_partial:
            either = {"$or": [query, {"_id": {"$lt": 5}}]}
            commands.append({"find": "c", "filter": either, "sort": {"_id": 1}})
        return self.chance.choice(commands)

    def write(self):
        query = self.filter()
        changes = [{"$set": {"title": self.text(3)}}, {"$push": {"tags": self.text(2)}}]
        changes += [{"$inc": {"n": 1}}, {"$set": {"language": "french"}}, {"$set": {"firm": "a"}}]
        change = self.chance.choice(changes)
        best = {"sort": {"s": SCORE, "_id": 1}, "fields": {"s": SCORE}}
        return self.chance.choice(
            [
                {"update": "c", "updates": [{"q": query, "u": change, "multi": True}]},
                {"findAndModify": "c", "query": query, "update": change, **best},
                {"delete": "c", "deletes": [{"q": query | {"_id": {"$mod": [7, 0]}}, "limit": 0}]},
                {"insert": "c", "documents": [self.document(self.chance.randrange(2**30))]},
            ]
        )


def answer(db, command, session=None):
    try:
        if "find" in command or "aggregate" in command:
            return list(db.cursor_command(command, session=session))
        reply = db.command(command, session=session)
    except OperationFailure as error:
        return error.code
    return {name: reply.get(name) for name in ("n", "nModified", "value", "values", "writeErrors")}
