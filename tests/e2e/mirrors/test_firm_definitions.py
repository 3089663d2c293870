"""A move of one firm beside changes of either set's collections and views."""

import pytest
from mirror_tools import BLOCKED, documents, watched_mirror
from refusals import refused
from write_blocks import fails, move

FIRM = {"firm": 42}
WHERE = ("--where", '{"firm": 42}')


@pytest.fixture
def sets(make_set):
    old, new = make_set(1, name="old"), make_set(1, name="new")
    old.client.shop.c.insert_many({"_id": n, "firm": 42 + n % 2} for n in range(10))
    return old, new


@pytest.mark.parametrize(
    ("name", "change"),
    [("view", {"viewOn": "c", "pipeline": [{"$limit": 1}]}), ("c", {"validator": {"n": 1}})],
)
def test_a_move_stops_while_a_view_or_a_validator_differs(sets, make_mirror, name, change):
    """KB1531"""
    old, new = (each.client.shop for each in sets)
    old.create_collection("view", viewOn="c")
    mirror = make_mirror(*sets, *WHERE).start().following()
    old.command("collMod", name, **change)
    assert f"of shop.{name}, and a change" in fails(mirror, "finish")
    assert mirror.exit_code() == 1
    assert f"of shop.{name}, and a change" in fails(mirror, "check", *WHERE)
    new.command("collMod", name, **change)
    mirror.start().following().finish()


def test_a_firm_returns_from_a_set_that_has_replaced_collections(sets, make_mirror):
    """KB1532"""
    old, new = (each.client.shop for each in sets)
    old.others.insert_one({"firm": 1})
    move(make_mirror, *sets, *WHERE)
    new.others.drop()
    replace = [{"$skip": 1}, {"$out": "c"}]
    new.c.aggregate(replace)
    back = make_mirror(*sets[::-1], *WHERE).start().following()
    back.stop()
    new.c.aggregate(replace)
    assert back.start().exit_code() == 1
    back.command("abort", "--discard")
    back.start().following().finish()
    assert documents(old.c, FIRM) == documents(new.c)
    assert (old.c.count_documents({}), old.others.count_documents({})) == (8, 1)


@pytest.mark.parametrize("renamed", [0, 1], ids=["old", "new"])
@pytest.mark.parametrize("remedy", ["rename", "create"])
def test_a_way_back_revives_nothing_under_another_name(sets, make_mirror, renamed, remedy):
    """KB1534"""
    shops = old, new = [each.client.shop for each in sets]
    move(make_mirror, *sets, *WHERE)
    new.c.delete_one({"_id": 0})
    shops[renamed].c.rename("d")
    back = make_mirror(*sets[::-1], *WHERE)
    assert back.start().exit_code() == 1
    assert "has old documents of this firm" in back.log()
    if remedy == "rename":
        shops[1 - renamed].c.rename("d")
    else:
        new.create_collection("c" if renamed else "d")
    back.start().following().finish()
    for name in "cd":
        assert documents(old[name], FIRM) == documents(new[name])


@pytest.mark.parametrize("source_answers", [True, False])
def test_a_discarded_move_can_begin_again(sets, make_mirror, source_answers):
    """KB1535"""
    old, new = (each.client.shop for each in sets)
    old.c.create_index(["firm", "_id"], unique=True)
    mirror = make_mirror(*sets, *WHERE).start().following()
    if source_answers:
        mirror.command("abort", "--discard")
        assert new.c.index_information() == old.c.index_information()
    else:
        said = make_mirror(sets[1], sets[1]).command("abort", "--discard", "--accept-data-loss")
        assert "shop.c may not be unique" in said.stdout
    assert mirror.exit_code() == 1
    mirror.start().following().finish()
    assert new.c.index_information() == old.c.index_information()


def test_a_filter_that_names_a_departed_firm_in_any_clause_is_refused(sets, make_mirror):
    """KB1540"""
    move(make_mirror, *sets, *WHERE).command("remove", *WHERE)
    c, update = sets[0].client.shop.c, {"$set": {"paid": True}}
    either = {"$or": [{"a": 1, **FIRM}, {"b": 1, **FIRM}]}
    among_others = ({"$or": [{"a": 1, **FIRM}, {"firm": 43}]}, {"firm": {"$in": [42, 43]}})
    for where in (either, {"c": 1, **either}, {"firm": {"$in": [42, 42.0]}}, *among_others):
        with refused(BLOCKED):
            c.update_many(where, update)
    assert c.update_many({"$nor": [FIRM]}, update).matched_count == 5


def test_an_empty_collection_of_the_target_gets_no_expiry(sets, make_mirror):
    """KB1590"""
    old, new = (each.client.shop for each in sets)
    old.c.create_index("at", expireAfterSeconds=60)
    new.create_collection("c")
    assert "at_1" in fails(make_mirror(*sets, *WHERE), "check", *WHERE)


@pytest.mark.parametrize("renamed", [False, True])
def test_a_discard_adds_no_expiry(sets, make_mirror, renamed):
    """KB1591"""
    old, new = (each.client.shop for each in sets)
    old.c.create_index(["firm", "_id"], unique=True)
    mirror = make_mirror(*sets, *WHERE).start().following()
    mirror.kill()
    if renamed:
        old.c.rename("archive")
    old.c.create_index("at", expireAfterSeconds=60)
    said = mirror.command("abort", "--discard").stdout
    indexes = new.c.index_information()
    assert "at_1" not in indexes
    assert ("shop.c may not be unique" in said) == renamed
    assert indexes["firm_1__id_1"].get("unique", False) != renamed


@pytest.mark.parametrize("unique", [True, False])
def test_an_empty_collections_index_is_matched_under_any_name(sets, make_mirror, unique):
    """KB1599"""
    old, new = (each.client.shop for each in sets)
    old.c.create_index(["firm", "_id"], unique=True)
    new.c.create_index(["firm", "_id"], unique=unique, name="other")
    if unique:
        move(make_mirror, *sets, *WHERE)
        assert list(new.c.index_information()) == ["_id_", "other"]
    else:
        assert "firm_1__id_1" in fails(make_mirror(*sets, *WHERE), "check", *WHERE)


@pytest.mark.parametrize("case", ["found empty", "made and used", "collMod"])
def test_an_expiry_that_the_source_gains_during_a_move_stops_it(sets, make_mirror, case):
    """KB1625"""
    old, new = (each.client.shop for each in sets)
    if case == "found empty":
        new.create_collection("c")
    if case == "collMod":
        old.c.create_index("at")
    mirror = make_mirror(*sets, *WHERE).start().following()
    if case == "made and used":
        new.c.insert_one({"firm": 7})
    if case == "collMod":
        old.command("collMod", "c", index={"name": "at_1", "expireAfterSeconds": 60})
    else:
        old.c.create_index("at", expireAfterSeconds=60)
    assert "differ in the index at_1" in fails(mirror, "finish")
    assert "expireAfterSeconds" not in new.c.index_information().get("at_1", {})


def test_a_collection_that_a_move_makes_has_its_expiry_before_its_documents(sets, make_mirror):
    """KB1625"""
    old, new = (each.client.shop for each in sets)
    old.c.create_index("at", expireAfterSeconds=60)
    seen = []

    def before(command):
        if command.get("find") == "c" and "collectionUUID" in command and not seen:  # The copy.
            seen.append(new.c.index_information())
            new.c.insert_one({"firm": 7})

    with watched_mirror(make_mirror, *sets, before, *WHERE) as mirror:
        mirror.finish()
    assert seen == [old.c.index_information()]


@pytest.mark.parametrize("index", ["at_1", "firm_1__id_1"])
def test_a_finish_sees_the_targets_indexes_change_up_to_its_pause(sets, make_mirror, index):
    """KB1631"""
    old, new = (each.client.shop for each in sets)
    new.c.insert_one({"firm": 7})
    for shop in (old, new):
        shop.c.create_index(["firm", "_id"], unique=True)
    changed = []

    def before(command):
        if "setWriteBlock" in command and not changed:
            changed.append(True)
            if index == "at_1":
                new.c.create_index("at", expireAfterSeconds=60)
            else:
                new.c.drop_index(index)

    with watched_mirror(make_mirror, *sets, before, *WHERE) as mirror:
        assert f"differ in the index {index}" in fails(mirror, "finish")
    old.c.insert_one(dict(FIRM))
