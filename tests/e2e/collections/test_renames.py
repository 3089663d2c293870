"""A collection that is renamed takes its documents, indexes, options and jobs along."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import wait_until
from job_tools import BY_FIRM, BY_SERIAL, Invoices
from refusals import refused
from statement_tools import ROWS, SMALL_ATOMIC, counts, load, running, slow_increment
from transaction_tools import TRANSIENT, RawTransaction, insert


def rename(invoices, name):
    invoices.collection.rename(name)
    invoices.name, invoices.collection = name, invoices.database[name]


@pytest.mark.parametrize("target", ["a", "z"])
def test_a_rename_to_an_earlier_or_later_name_replaces_its_target(make_set, target):
    members = make_set(1)
    db = members.client.shop
    db.create_collection("m", validator={"n": {"$gte": 0}}).create_index("n", unique=True)
    db.m.insert_many({"n": n} for n in range(500))
    db[target].insert_one({"old": True})
    cursor = db.m.find().batch_size(10)
    next(cursor)
    with refused(48):
        db.m.rename(target)
    db.m.rename(target, dropTarget=True)
    assert len(list(cursor)) == 499 and db.list_collection_names() == [target]
    db.m.insert_one({"n": -1})
    members.members[0].stop()
    db = members.start().new_client().shop
    assert db[target].distinct("n") == list(range(500)) and db.m.distinct("n") == [-1]
    assert db.command("validate", target)["valid"]
    for document, code in [({"n": 1}, 11000), ({"n": -1}, 121)]:
        with refused(code):
            db[target].insert_one(document)


def test_a_collection_moves_to_another_database(db):
    db.c.insert_one({"_id": 1})
    other = db.client[f"{db.name}_2"]
    for source, to, code in [(db.d, other.c, 26), (db.c, db.c, 20), (db.c, db.client.local.c, 73)]:
        with refused(code):
            db.client.admin.command(
                "renameCollection", source.full_name, to=to.full_name, dropTarget=True
            )
    db.client.admin.command("renameCollection", db.c.full_name, to=other.c.full_name)
    db.command("dropDatabase")
    assert other.c.find_one() == {"_id": 1}


def test_a_build_and_a_migration_go_on_through_renames_and_a_failover(make_set):
    members = make_set(3)
    invoices = Invoices(members)
    build = invoices.build(BY_FIRM, BY_SERIAL, rate=100)
    rename(invoices, "bills")
    members.leader().kill()
    members.start()
    with invoices:
        build.limit(0)
        build.await_phase(members.leader(), "done")
    migration = invoices.migrate(2, rate=100)
    rename(invoices, "receipts")
    assert migration.on(members.leader())["ns"] == "shop.receipts"
    with invoices:
        migration.limit(0)
        for member in members.members:
            wait_until(lambda member=member: invoices.format_on(member) == 2)
    invoices.check(BY_FIRM, BY_SERIAL)


def test_a_statement_job_follows_its_collection(make_set):
    members = make_set(1, SMALL_ATOMIC)
    db = members.client.shop
    with ThreadPoolExecutor(1) as pool:
        statement = pool.submit(slow_increment, load(db.c))
        wait_until(lambda: running(members.leader(), 1))
        db.c.rename("b")
        db.c.insert_one({"_id": ROWS - 1, "n": 0})
        assert statement.result()["nModified"] == ROWS
    assert (counts(db.b), counts(db.c)) == ({1: ROWS}, {0: 1})


def test_writes_beside_renames_each_land_in_one_collection(db):
    db.c.insert_one({"_id": -1})

    def write(first):
        for n in range(first, first + 100):
            db.c.insert_one({"_id": n})

    with ThreadPoolExecutor(4) as pool:
        writers = [pool.submit(write, first) for first in range(0, 400, 100)]
        for round_ in range(20):
            if db.c.find_one():
                db.c.rename(f"old{round_}")
    assert not any(writer.exception() for writer in writers)
    found = [each["_id"] for name in db.list_collection_names() for each in db[name].find()]
    assert sorted(found) == list(range(-1, 400))


def test_a_transaction_reads_the_old_name_and_cannot_commit_a_write_to_it(db, shared_set):
    leader = shared_set.leader()
    reader, writer, mover = RawTransaction(), RawTransaction(), RawTransaction()
    db.c.insert_one({"_id": 0})
    db.hot.insert_one({"_id": 0})
    step = {"update": "hot", "updates": [{"q": {"_id": 0}, "u": {"$inc": {"n": 1}}}]}
    reader.start(leader, {"count": "c"}, db.name)
    writer.start(leader, insert("c", 1), db.name)
    mover.start(leader, insert("c", 2), db.name)
    db.c.rename("b")
    db.command(step)
    assert reader.run(leader, {"count": "c"}, db.name)["n"] == 1 and reader.commit(leader)["ok"]
    assert writer.commit(leader)["errorLabels"] == [TRANSIENT]
    assert mover.run(leader, step, db.name)["errorLabels"] == [TRANSIENT]
    assert db.b.distinct("_id") == [0]
