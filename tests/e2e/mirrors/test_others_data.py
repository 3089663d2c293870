"""A mirror destroys only what is its own."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import TIMEOUT
from mirror_tools import BLOCKED, contents, watched_mirror
from mongodb import WITH_FAIL_POINTS, MongoSet, fail_point
from refusals import refused
from relay import relay
from replica_tools import running_out
from write_blocks import move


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


def test_a_way_back_leaves_out_a_running_out_onto_the_new_sets_own(make_set, make_mirror):
    """KB1598"""
    old, new = make_set(1, name="old"), make_set(1, name="new")
    old.client.shop.c.insert_one({})
    new.client.shop.never.insert_one({})
    move(make_mirror, old, new)
    running_out(new.client.shop)
    make_mirror(new, old).start().following()
    assert old.client.shop.list_collection_names() == ["c"]


@pytest.mark.parametrize("kind", [{"name": "new"}, {"kind": MongoSet}], ids=["underway", "mongodb"])
def test_a_discard_leaves_what_the_target_had_under_the_same_names(make_set, make_mirror, kind):
    """KB1603"""
    source, target = make_set(1, name="old"), make_set(1, **kind)
    old, new = source.client.shop, target.client.shop
    for shop in (old, new):
        shop.create_collection("paid", viewOn="payments")
    old.refunds.insert_one({})
    old.refunds.create_index("other")
    old.invoices.insert_one({})
    new.payments.insert_one({})
    new.create_collection("refunds", validator={"number": {"$gt": 0}})
    new.refunds.create_index("number", unique=True)
    new.refunds.create_index("at", expireAfterSeconds=60)
    new.refunds.create_index("order", prepareUnique=True)  # KB1679
    before = contents(new)
    mirror = make_mirror(source, target).start().following()
    mirror.command("abort", "--discard", "--accept-data-loss")
    assert contents(new) == before
    assert not target.client.admin.underway_mirror.find_one({"ns": {"$exists": True}})


def test_the_result_of_a_out_that_mongodbs_block_cut_short_is_left_out(make_set, make_mirror):
    """KB1602"""
    old, new = make_set(1, WITH_FAIL_POINTS, kind=MongoSet), make_set(1, name="new")
    shop = old.client.shop
    shop.c.insert_one({})
    with ThreadPoolExecutor() as pool, contextlib.ExitStack() as held:
        reach = held.enter_context(fail_point(old, "hangWhileBuildingDocumentSourceOutBatch"))
        outs = []

        def before(command):
            if command.get("global"):
                outs.append(pool.submit(shop.c.aggregate, [{"$out": "report"}]))
                reach()
            elif (
                "listCollections" in command
                and old.client.config.user_writes_critical_sections.find_one()
            ):
                held.close()
                outs[0].exception()

        with watched_mirror(make_mirror, old, new, before) as mirror:
            mirror.finish()
    assert outs[0].exception().code == BLOCKED
    assert len(shop.list_collection_names()) == 2
    assert new.client.shop.list_collection_names() == ["c"]
    move(make_mirror, new, old)
