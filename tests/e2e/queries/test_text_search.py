"""docs/text-search.md, on one set without faults."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from refusals import refused
from text_cases import SCORE


def search(words, **options):
    return {"$text": {"$search": words} | {f"${name}": value for name, value in options.items()}}


def ids(documents):
    return [document["_id"] for document in documents]


@pytest.fixture
def menu(db):
    names = ["coffee", "Coffee Shopping", "Baking a cake", "Café con leche", "coffee and cakes"]
    db.c.insert_many({"_id": n, "name": name, "sizes": [1, 2]} for n, name in enumerate(names))
    db.c.create_index([("name", "text")])
    return db.c


def test_words_phrases_negations_and_options(menu):
    for query, expected in [
        (search("bake SHOPS"), [1, 2]),
        (search('"coffee shop"'), [1]),
        (search("coffee -shop"), [0, 4]),
        (search('coffee -"and cake"'), [0, 1]),
        (search("and"), []),
        (search("-coffee"), []),
        (search("cakes", language="none"), []),
        (search("Coffee", caseSensitive=True), [1]),
        (search("CAFÉ", diacriticSensitive=True), [3]),
        (search("cafe", diacriticSensitive=True), []),
        (search("coffee") | {"_id": 4}, [4]),
        ({"$or": [search("cake"), {"name": {"$regex": "^coffee"}}]}, [2, 4, 0]),
    ]:
        assert ids(menu.find(query, batch_size=2)) == expected, query
        assert menu.count_documents(query) == len(expected)


def test_a_score_is_seen_only_where_it_is_asked_for(menu):
    plain = list(menu.find(search("coffee")))
    scored = [each | {"s": score} for each, score in zip(plain, [1.0, 0.75, 0.75], strict=True)]
    assert list(menu.find(search("coffee"), {"s": SCORE})) == scored
    start = [{"$match": search("coffee")}, {"$sort": {"s": SCORE}}, {"$limit": 9}]
    exact = {"$match": {"$jsonSchema": {"maxProperties": 3}}}
    assert list(menu.aggregate([*start, exact])) == plain
    whole = {"$group": {"_id": 0, "all": {"$push": "$$ROOT"}}}
    assert next(menu.aggregate([*start, whole]))["all"] == plain
    assert next(menu.aggregate([*start, {"$facet": {"all": []}}]))["all"] == plain
    join = {"$lookup": {"from": "c", "pipeline": start, "as": "all"}}
    assert [each["all"] for each in menu.aggregate([*start, join])] == [plain] * 3
    ranks = {"$setWindowFields": {"sortBy": {"s": SCORE}, "output": {"rank": {"$rank": {}}}}}
    assert [each["rank"] for each in menu.aggregate([start[0], ranks])] == [1, 2, 2]
    menu.aggregate([*start, {"$out": "saved"}])
    assert list(menu.database.saved.find()) == plain


def test_counts_and_the_best_few_read_no_other_documents(db):
    db.c.create_index([("firm", 1), ("memo", "text"), ("paid", 1)])
    db.c.insert_many(
        {"firm": n % 3, "memo": "rent " + "due " * (n % 50), "paid": n % 2} for n in range(600)
    )

    def work(command):
        stats = db.command("explain", command)["executionStats"]
        return stats["nReturned"], stats["totalKeysExamined"], stats["totalDocsExamined"]

    query = {"firm": 1} | search("rent")
    assert work({"find": "c", "filter": query, "sort": {"s": SCORE}, "limit": 5}) == (5, 200, 5)
    assert work({"find": "c", "filter": query, "limit": 5}) == (5, 5, 5)
    assert work({"count": "c", "query": query | {"paid": 1}}) == (100, 200, 0)
    assert work({"count": "c", "query": query | {"firm": {"$in": [1, 2]}}}) == (400, 400, 0)
    assert work({"count": "c", "query": query | search("rent -due")})[::2] == (4, 0)


def test_writes_find_their_documents_by_text(menu):
    assert (
        menu.update_many(search("cake") | {"sizes": 2}, {"$set": {"sizes.$": 3}}).matched_count == 2
    )
    assert ids(menu.find({"sizes": [1, 3]})) == [2, 4]
    assert menu.find_one(search("cake") | {"sizes": 3}, {"sizes.$": 1}) == {"_id": 2, "sizes": [3]}
    assert menu.delete_one(search("cake") | {"_id": 0}).deleted_count == 0
    for _ in range(2):
        menu.update_one(search("tea"), {"$set": {"name": "teas"}}, upsert=True)
    assert menu.delete_many(search("tea")).deleted_count == 1


def test_workers_that_claim_by_text_never_get_the_same_document(db):
    db.c.create_index([("state", "text")])
    db.c.insert_many({"_id": n, "state": "waiting " + "long " * (n % 5)} for n in range(60))

    def claim(_):
        change = {"$set": {"state": "taken"}}
        return db.c.find_one_and_update(search("wait"), change, sort=[("s", SCORE)])

    with ThreadPoolExecutor(6) as pool:
        assert sorted(ids(pool.map(claim, range(60)))) == list(range(60))


def test_a_transaction_alone_sees_its_own_words(menu):
    with menu.database.client.start_session() as session, session.start_transaction():
        menu.insert_one({"_id": 9, "name": "cakes"}, session=session)
        menu.update_one(search("baking"), {"$set": {"name": "bread"}}, session=session)
        assert ids(menu.find(search("cake"), session=session)) == [4, 9]
        assert ids(menu.find(search("cake"))) == [2, 4]
    assert ids(menu.find(search("cake"))) == [4, 9]


def test_a_view_may_search_before_its_index_exists(db):
    db.command("create", "v", viewOn="c", pipeline=[{"$match": search("cake")}])
    db.c.insert_many([{"_id": 1, "a": "cakes"}, {"_id": 2, "a": "tea"}])
    with refused(27, "text index required"):
        db.v.find_one()
    db.c.create_index([("a", "text")])
    assert ids(db.v.find()) == [1]


def test_bad_searches_are_refused(menu):
    cake = search("cake")
    for query, code, naming in [
        ({"$text": {}}, 4, "$search"),
        (search(1), 14, "$search"),
        (search("a", language="latin"), 2, "latin"),
        (search("a", fuzzy=True), 2, "$fuzzy"),
        (search("a " * 40_000), 2, "64 KiB"),
        (search(" ".join(map(str, range(1001)))), 2, "1000 different words"),
        ({"$and": [cake, cake]}, 2, "only one"),
        ({"$nor": [cake]}, 2, "$nor"),
        ({"sizes": {"$elemMatch": cake}}, 2, "top-level"),
    ]:
        with refused(code, naming):
            menu.find_one(query)
        with refused(code, naming):
            menu.delete_many(query)
    with refused(2, "hint"):
        menu.find_one(cake, hint="_id_")
    with refused(40218):
        menu.find_one({}, {"s": SCORE})
    with refused(40218):
        menu.find_one({}, sort=[("s", SCORE)])
    with refused(17313):
        menu.aggregate([{"$limit": 1}, {"$match": cake}])
    with refused(2, "$text"):
        menu.database.command("collMod", "c", validator=cake)
    with refused(85, "only one text index"):
        menu.create_index([("other", "text")])
    assert len(list(menu.find({}, hint="name_text"))) == 5
    menu.database.command("collMod", "c", index={"name": "name_text", "hidden": True})
    with refused(291, "hidden"):
        menu.find_one(cake)


def test_a_search_needs_what_the_index_leaves_out_to_be_ruled_out(db):
    db.c.create_index([("firm", 1), ("a", "text")], partialFilterExpression={"paid": True})
    with refused(291, "'firm'"):
        db.c.find_one(search("cake") | {"paid": True, "firm": {"$gt": 1}})
    with refused(291, "partial"):
        db.c.find_one(search("cake") | {"firm": 1})


@pytest.mark.parametrize(
    ("make", "code"),
    [
        (lambda: {"language": 1}, 17261),
        (lambda: {"language": "latin"}, 17262),
        (lambda: {"firm": [1]}, 201),
        (lambda: {"a": " ".join(map(str, range(100_001))), "language": "none"}, 2),
    ],
)
def test_a_document_that_cannot_be_indexed_stops_a_write_or_a_build(db, make, code):
    key = [("firm", 1), ("a", "text")]
    db.c.create_index(key)
    with refused(code):
        db.c.insert_one(make())
    db.d.insert_one(make())
    with refused(code):
        db.d.create_index(key)


@pytest.mark.parametrize("stage", ["$addFields", "$project"])
@pytest.mark.parametrize(
    "order", [{"s": 1}, {"s": -1}, {"s": 1, "_id": -1}, {"s": 1, "t": -1}, {"s": -1.0, "t": 1}]
)
@pytest.mark.parametrize("limit", [2, 100])
def test_a_sort_by_a_field_that_holds_the_score_keeps_its_direction(db, stage, order, limit):
    db.c.create_index({"text": "text"})
    db.c.insert_many({"_id": i, "text": "tea " + "cup " * (i * 7 % 10)} for i in range(10))
    scored = [{"$match": search("tea")}, {stage: {"s": SCORE, "t": SCORE}}]
    expected = sorted(db.c.aggregate(scored), key=lambda each: each["s"] * order["s"])
    assert list(db.c.aggregate([*scored, {"$sort": order}, {"$limit": limit}])) == expected[:limit]


def test_a_stored_field_never_passes_for_the_score(menu):
    document = {"_id": 9, "name": "tea", "\ufffftextScore": 99}
    menu.insert_one(document)
    assert list(menu.find(search("tea"), sort=[("name", 1)])) == [document]
    assert menu.find_one_and_update({"_id": 9}, {"$set": {"n": 1}}, {"n": 0}) == document
    with refused(2):
        menu.find_one(search("tea"), {"s": SCORE})
    with refused(2):
        menu.aggregate([{"$match": search("tea")}, {"$set": {"s": SCORE}}, {"$out": "saved"}])


def test_a_text_index_cannot_be_made_unique(db):
    """KB1754"""
    db.c.create_index([("s", "text")], name="words")
    db.command("collMod", "c", index={"name": "words", "prepareUnique": True})
    with refused(67):
        db.command("collMod", "c", index={"name": "words", "unique": True})
