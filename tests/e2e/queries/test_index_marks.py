"""An index knows what it has never held, until a write gives it that."""

import pytest

COUNT = 600
BETWEEN = {"parts": {"$elemMatch": {"due": {"$gte": 300, "$lt": 305}}}}


def keys_examined(db, **command):
    return db.command("explain", command)["executionStats"]["totalKeysExamined"]


@pytest.fixture(params=["built", "written"])
def load(request, db):
    """Fills a collection whose index is made after the documents, or before."""

    def run(key, documents):
        db.c.drop()
        if request.param == "written":
            db.c.create_index(key)
        db.c.insert_many(documents)
        db.c.create_index(key)

    return run


def test_both_ends_of_a_range_bound_an_element_that_has_one_value(db, load):
    plain = [{"_id": n, "parts": [{"due": n}, {"due": COUNT + n}]} for n in range(COUNT)]
    load("parts.due", plain)
    assert db.c.count_documents(BETWEEN) == 5
    assert keys_examined(db, find="c", filter=BETWEEN) <= 6

    # Each of its two values meets one end.
    nested = {"_id": -1, "parts": [{"due": [0, COUNT]}]}
    with db.client.start_session() as session, session.start_transaction():
        db.c.insert_one(nested, session=session)
        assert db.c.count_documents(BETWEEN, session=session) == 6
    load("parts.due", [*plain, nested])
    assert db.c.count_documents(BETWEEN, hint="parts.due_1") == 6


@pytest.mark.parametrize("direction", [1, -1])
@pytest.mark.parametrize(
    ("valueless", "null"), [({}, {"tags": None}), ({"tags": []}, {"tags": [1, None]})]
)
def test_distinct_passes_over_documents_without_a_value(db, load, direction, valueless, null):
    plain = [{"_id": n} | (valueless if n % 2 else {"tags": n % 3}) for n in range(COUNT)]
    load([("tags", direction)], plain)
    assert db.c.distinct("tags") == [0, 1, 2]
    load([("tags", direction)], [*plain, {"_id": COUNT} | null])
    assert db.c.distinct("tags") == [None, 0, 1, 2]
