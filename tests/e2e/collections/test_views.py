"""A view answers as a collection of its pipeline's results would, and takes no writes."""

import pytest
from refusals import refused

ON_VIEW = 166
PIPELINES = {
    "filtered": [{"$match": {"firm": {"$gt": 1}}}, {"$project": {"secret": 0}}],
    "computed": [{"$set": {"firm": {"$add": ["$firm", 1]}}}],
    "grouped": [{"$group": {"_id": {"$mod": ["$_id", 50]}, "firm": {"$max": "$firm"}}}],
}


@pytest.fixture
def shop(db):
    db.c.insert_many(
        {"_id": n, "firm": n % 7, "tags": [n % 3, {"x": [n % 2]}], "secret": n} for n in range(300)
    )
    return db


def answers(db, name):
    c = db[name]
    by_field = {"from": name, "localField": "_id", "foreignField": "firm"}
    equal = {"$match": {"$expr": {"$eq": ["$firm", "$$id"]}}}
    by_pipeline = {"from": name, "let": {"id": "$_id"}, "pipeline": [equal]}
    in_order = {"$project": {"all": {"$sortArray": {"input": "$all", "sortBy": {"_id": 1}}}}}
    return [
        list(c.find().sort("_id").batch_size(20)),
        list(c.find({"firm": 6}, {"tags": 0}).sort("_id", -1).skip(2).limit(5)),
        c.find_one({"_id": 9}),
        c.estimated_document_count(),
        db.command("count", name, query={"firm": 6}, skip=1)["n"],
        db.command("count", name, query={"firm": -1})["n"],
        c.distinct("tags.x", {"firm": 6}),
        list(c.aggregate([{"$sortByCount": "$firm"}, {"$sort": {"_id": 1}}])),
        list(db.c.aggregate([{"$unionWith": name}, {"$count": "n"}])),
        *(
            list(db.c.aggregate([{"$limit": 12}, {"$lookup": join | {"as": "all"}}, in_order]))
            for join in (by_field, by_pipeline)
        ),
    ]


@pytest.mark.parametrize("kind", PIPELINES)
def test_a_view_answers_as_a_copy_of_its_results_does(shop, kind):
    shop.create_collection("v", viewOn="c", pipeline=PIPELINES[kind])
    shop.create_collection("nested", viewOn="v")
    shop.copy.insert_many(shop.c.aggregate(PIPELINES[kind]))
    expected = answers(shop, "copy")
    assert answers(shop, "v") == expected
    shop.c.create_index("firm")
    assert answers(shop, "nested") == expected


def test_a_query_on_a_view_uses_its_collections_index(shop):
    shop.c.create_index("tags")
    view = shop.create_collection("v", viewOn="c", pipeline=PIPELINES["filtered"])
    assert "tags_1" in str(view.find({"tags": 1}).explain()["queryPlanner"]["winningPlan"])


@pytest.mark.parametrize(
    "use",
    [
        lambda v: v.insert_one({}),
        lambda v: v.update_many({}, {"$set": {"a": 1}}),
        lambda v: v.delete_one({"_id": 1}),
        lambda v: v.find_one_and_delete({}),
        lambda v: v.create_index("a"),
        lambda v: v.index_information(),
        lambda v: v.rename("w"),
        lambda v: v.database.command("migrate", "v", to=1),
    ],
)
def test_what_needs_a_collection_is_refused(db, use):
    view = db.create_collection("v", viewOn="c")
    with refused(ON_VIEW):
        use(view)


def test_a_transaction_sees_its_own_writes_through_a_view(shop):
    view = shop.create_collection("v", viewOn="c", pipeline=[{"$match": {"firm": 9}}])
    with shop.client.start_session() as session:
        session.start_transaction()
        shop.c.insert_one({"firm": 9}, session=session)
        assert (view.count_documents({}, session=session), view.count_documents({})) == (1, 0)
        with refused(ON_VIEW):
            view.delete_many({}, session=session)


def test_views_are_listed_changed_and_dropped_and_outlast_a_restart(make_set):
    members = make_set(1)
    db = members.client.shop
    db.c.insert_many({"_id": n} for n in range(5))
    for _ in range(2):
        db.command("create", "v", viewOn="c", pipeline=[{"$limit": 1}])
    for name, given in [("v", {"viewOn": "c"}), ("v", {}), ("c", {"viewOn": "d"})]:
        with refused(48):
            db.command("create", name, **given)
    db.command("collMod", "v", pipeline=[{"$limit": 2}])
    db.command("create", "w", viewOn="c")
    members.members[0].stop()
    db = members.start().new_client().shop
    assert next(db.list_collections(filter={"type": "view"})) == {
        "name": "v",
        "type": "view",
        "options": {"viewOn": "c", "pipeline": [{"$limit": 2}]},
        "info": {"readOnly": True},
    }
    assert db.v.count_documents({}) == db.command("dbStats")["views"] == 2
    db.v.drop()
    assert sorted(db.list_collection_names()) == ["c", "w"]
    db.c.drop()
    assert db.w.find_one() is None and "shop" in db.client.list_database_names()
    db.command("dropDatabase")
    assert db.list_collection_names() == []


def test_views_that_could_not_be_read_are_refused(db):
    with refused(naming="$nonsense"):
        db.command("create", "v0", viewOn="c", pipeline=[{"$nonsense": 1}])
    with refused(5):
        db.command("create", "v0", viewOn="c", pipeline=[{"$unionWith": "v0"}])
    for depth in range(20):
        db.command("create", f"v{depth + 1}", viewOn=f"v{depth}")
    with refused(165):
        db.command("create", "v21", viewOn="v20")
    with refused(5):
        db.command("collMod", "v1", viewOn="v5")
    with refused(naming="at most 1000 stages"):
        db.command("create", "wide", viewOn="c", pipeline=[{"$unionWith": "v10"}] * 100)
