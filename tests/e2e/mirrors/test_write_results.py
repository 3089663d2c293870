"""The results of retryable writes move with their data, and no other data moves in them."""

import uuid

import pytest
from bson import Binary, Int64
from refusals import refused

WHERE = ("--where", '{"firm": 42}')


def increment(collection, key, session_number, **options):
    """The same request each time, whichever set it goes to."""
    db = collection.database
    with db.client.start_session() as session:
        own = session.session_id["id"]
        session.session_id["id"] = Binary.from_uuid(uuid.UUID(int=session_number))
        fields = {"query": {"_id": key}, "update": {"$inc": {"n": 1}}, "txnNumber": Int64(1)}
        try:
            reply = db.command(
                "findAndModify", collection.name, session=session, **fields, **options
            )
        finally:
            session.session_id["id"] = own
    return reply["value"]


@pytest.mark.parametrize("flags", [(), ("--db", "shop"), WHERE], ids=["all", "db", "firm"])
def test_a_retry_runs_once_after_any_move(make_set, make_mirror, flags):
    """KB1266"""
    old, new = make_set(1, name="old"), make_set(1, name="new")
    old.client.shop.c.insert_one({"_id": 1, "firm": 42, "n": 0})
    first = increment(old.client.shop.c, 1, 1, fields={"n": 1})
    make_mirror(old, new, *flags).start().following().finish()
    assert increment(new.client.shop.c, 1, 1, fields={"n": 1}) == first
    assert new.client.shop.c.find_one()["n"] == 1


@pytest.mark.parametrize("flags", [("--db", "shop"), WHERE], ids=["db", "firm"])
def test_no_document_of_others_moves_in_a_result(make_set, make_mirror, flags):
    """KB1275"""
    old, new = make_set(1, name="old"), make_set(1, name="new")
    old.client.shop.c.insert_one({"firm": 42})
    salaries = old.client.payroll.salaries
    salaries.insert_one({"_id": 1, "firm": 7, "iban": "OF-ANOTHER-FIRM"})
    first = increment(salaries, 1, 1)
    increment(salaries, 1, 2, fields={"iban": 1})
    make_mirror(old, new, *flags).start().following().finish()
    assert "OF-ANOTHER-FIRM" not in str(new.client.admin.command("exportWriteResults"))
    with refused(217):
        increment(new.client.payroll.salaries, 1, 1)
    later = ("--where", '{"firm": 7}') if flags == WHERE else ("--db", "payroll")
    make_mirror(old, new, *later).start().following().finish()
    assert increment(new.client.payroll.salaries, 1, 1) == first


def test_the_largest_result_moves_beside_others(make_set, make_mirror):
    """KB1279"""
    old, new = make_set(1, name="old"), make_set(1, name="new")
    for key, size in enumerate((100_000, 16 * 2**20 - 100)):
        old.client.shop.c.insert_one({"_id": key, "firm": 42, "n": 0, "body": "x" * size})
        increment(old.client.shop.c, key, key + 1)
    make_mirror(old, new, *WHERE).start().following().finish()
    assert increment(new.client.shop.c, 1, 2)["n"] == 0


@pytest.mark.parametrize("where", [(), WHERE], ids=["db", "firm"])
def test_a_result_of_another_database_with_an_equal_id_stays_behind(make_set, make_mirror, where):
    """KB1275"""
    old, new = make_set(1, name="old"), make_set(1, name="new")
    old.client.shop.c.insert_one({"_id": 1, "firm": 42})
    old.client.payroll.c.insert_many(
        [{"_id": 1, "iban": "SECRET"}, {"_id": 2, "iban": "SECRET", "firm": 42}]
    )
    first = increment(old.client.shop.c, 1, 3)
    for key in (1, 2):
        increment(old.client.payroll.c, key, key)
    make_mirror(old, new, "--db", "shop", *where).start().following().finish()
    assert "SECRET" not in str(new.client.admin.command("exportWriteResults"))
    assert increment(new.client.shop.c, 1, 3) == first
