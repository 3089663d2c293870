"""A collection's tenant field, and what it lets an operator see."""

import json

import pytest
from harness import underway
from pymongo import UpdateOne
from refusals import refused

COSTLY = {"$expr": {"$lt": [{"$sum": {"$range": [0, {"$add": [20_000, "$n"]}]}}, 0]}}


@pytest.fixture(scope="module")
def members(make_module_set):
    return make_module_set(1, ["--slow-ms", "0"])


def top(members, db, *words):
    listed = json.loads(underway("firm", "top", "--uri", members.uri, "--json", *words).stdout)
    return [firm for firm in listed["firms"] if firm["db"] == db.name]


def tenant_field(db, name):
    (listed,) = db.list_collections(filter={"name": name})
    return listed["info"].get("tenantField")


def test_firms_are_ranked_by_time_reads_and_writes(members):
    db = members.client.ranked
    db.command("create", "c", tenantField="firm")
    db.c.insert_many({"firm": "reports", "n": n} for n in range(200))
    db.c.bulk_write([UpdateOne({"firm": 7, "n": n}, {"$set": {"a": 1}}, True) for n in range(300)])
    for _ in range(10):
        assert db.c.find_one({"$and": [{"firm": {"$eq": 8.0}}]}) is None
        assert db.c.count_documents({"firm": 8}) == 0
    assert len(list(db.c.find({"firm": 7}, batch_size=200))) == 300
    assert db.c.find_one({"firm": {"$in": [9, 10]}}) is None

    def costs(*words):
        return [(each["firm"], each["reads"], each["writes"]) for each in top(members, db, *words)]

    assert costs("--by", "reads") == [(8, 20, 0), (7, 2, 300), ("reports", 0, 200)]
    assert costs("--by", "writes", "--limit", "1") == [(7, 2, 300)]
    while top(members, db)[0]["firm"] != "reports":
        assert db.c.find_one({"firm": "reports", **COSTLY}) is None
    assert '"reports"' in underway("firm", "top", "--uri", members.uri).stdout
    assert costs("--seconds", "0.1") == []


def test_the_slow_log_names_only_the_firm_and_only_once_the_field_is_named(members):
    db = members.client.logged
    db.c.insert_one({"of": {"firm": "before"}})
    db.c.find_one({"of.firm": "before"})
    db.command("collMod", "c", tenantField="of.firm")
    db.c.find_one({"of.firm": "one\nline", "note": "secret"})
    db.c.insert_one({"of": {"firm": "writer"}})
    db.command("collMod", "c", tenantField="")
    db.c.find_one({"of.firm": "after"})
    log = members.members[0].log().splitlines()
    lines = [json.loads(line)["message"] for line in log if " on logged" in line]
    named = [line for line in lines if "for the firm" in line]
    assert ["slow query" in line for line in named] == [True, False, False]
    values = [json.loads(line.split("for the firm")[1]) for line in named]
    assert values == ["one\nline", "one\nline", "writer"]
    assert not any(word in line for line in lines for word in ("before", "secret", "after"))


def test_the_field_outlasts_a_restart_a_rename_an_out_and_a_dump(make_set):
    members = make_set(1)
    db = members.client.shop
    db.c.insert_one({})
    for bad in "$firm", "a..b", "x" * 5000:
        with refused(72):
            db.command("collMod", "c", tenantField=bad)
    assert "No collection has" in underway("firm", "top", "--uri", members.uri).stdout
    db.command("collMod", "c", tenantField="firm")
    with refused(48):
        db.command("create", "c", tenantField="customer")
    db.c.rename("d")
    db.d.aggregate([{"$out": "d"}])
    members.members[0].restart()
    members.leader()
    assert tenant_field(db, "d") == "firm"
    options = db.d.options()
    assert list(options) == ["comment"]  # MongoDB ignores that.
    db.command("create", "restored", **options)
    assert tenant_field(db, "restored") == "firm"
