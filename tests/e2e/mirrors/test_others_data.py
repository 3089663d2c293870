"""A mirror destroys only what is its own."""

import threading

import pytest
from harness import TIMEOUT
from mirror_tools import BLOCKED
from mongodb import MongoSet
from refusals import refused
from relay import relay


@pytest.mark.parametrize("end", ["finish", "discard"])
def test_what_another_application_creates_in_a_mongodb_target_stays(make_set, make_mirror, end):
    """KB1258"""
    source, target = make_set(1, name="old"), make_set(1, kind=MongoSet)
    source.client.shop.c.insert_one({})
    source.client.shop.create_collection("dropped", viewOn="c")
    mirror = make_mirror(source, target).start().following()
    databases = target.client.crm, target.client.shop
    for db in databases:
        db.people.create_index("mail", unique=True)
        db.leads.insert_one({})
        db.create_collection("everyone", viewOn="people")
    mirror.stop()
    source.client.shop.dropped.drop()
    if end == "finish":
        mirror.start().following().finish()
    else:
        mirror.command("abort", "--discard", "--accept-data-loss")
    for db in databases:
        names = set(db.list_collection_names()) - {"system.views", "c"}
        assert names == {"people", "leads", "everyone"}


def test_a_view_of_another_application_is_not_replaced(make_set, make_mirror):
    source, target = make_set(1, name="old"), make_set(1, kind=MongoSet)
    source.client.shop.c.insert_one({})
    mirror = make_mirror(source, target).start().following()
    target.client.shop.create_collection("view", viewOn="theirs")
    source.client.shop.create_collection("view", viewOn="c")
    assert mirror.exit_code() == 1
    assert "another shop.view of its own" in mirror.log()
    assert target.client.shop.view.options()["viewOn"] == "theirs"
    mirror.command("abort", "--discard", "--accept-data-loss")
    assert "another shop.view of its own" in mirror.command("check", check=False).stdout


def test_an_id_that_only_the_target_takes_for_anothers_deletes_nothing(make_set, make_mirror):
    """KB1256"""
    sets, ids = [make_set(1, name="old"), make_set(1, kind=MongoSet)], ("o'brien", "o\u2019brien")
    for each in sets:
        each.client.shop.create_collection("c", collation={"locale": "en", "strength": 1})
        each.client.shop.c.insert_one({"_id": ids[0]})
    if [each.client.shop.c.count_documents({"_id": ids[1]}) for each in sets] != [0, 1]:
        pytest.skip("needs a MongoDB whose ICU takes the two apostrophes for equal")
    source, target = sets
    target.client.shop.c.drop()
    mirror = make_mirror(source, target).start().following()
    source.client.shop.c.insert_one({"_id": ids[1]})
    assert mirror.exit_code() == 1
    assert "which the source has too" in mirror.log()
    source.client.shop.c.delete_one({"_id": ids[1]})
    mirror.start().following().finish()
    assert list(target.client.shop.c.find()) == [{"_id": ids[0]}]


def test_a_view_that_a_killed_run_creates_late_is_still_its_own(make_set, make_mirror):
    """KB1457"""
    source, target = make_set(1, name="old"), make_set(1, kind=MongoSet)
    source.client.shop.c.insert_one({})
    asked = threading.Event()

    def answer(request, forward):
        return asked.set() if b"viewOn" in request else forward(request)

    with relay(target.members[0], answer) as address:
        uris = (source.uri, f"mongodb://{address}/?directConnection=true")
        first = make_mirror(source, target, uris=uris).start().following()
        source.client.shop.create_collection("late", viewOn="c")
        asked.wait(TIMEOUT)
        first.kill()
    source.client.shop.late.drop()
    mirror = make_mirror(source, target).start()
    source.client.shop.later.insert_one({})
    mirror.wait_until(target.client.shop.later.find_one)
    target.client.shop.create_collection("late", viewOn="c")
    mirror.finish()
    assert "late" not in target.client.shop.list_collection_names()


def test_a_report_may_replace_the_targets_own_collection(make_set, make_mirror):
    """KB1536"""
    old, new = make_set(1, name="old"), make_set(1, name="new")
    old.client.shop.c.insert_one({})
    shop = new.client.shop
    shop.visits.insert_one({})
    shop.summary.create_index("n")

    def report(number):
        shop.visits.aggregate([{"$set": {"n": number}}, {"$out": "summary"}])
        assert shop.summary.find_one()["n"] == number

    for number, ends in enumerate([(old, new), (new, old)]):
        mirror = make_mirror(*ends).start().following()
        report(number)
        mirror.finish()
    report(2)
    with refused(BLOCKED):
        shop.visits.aggregate([{"$out": "c"}])
    assert old.client.shop.list_collection_names() == ["c"]
