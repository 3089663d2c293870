"""What a transaction must not see, and which writes it must conflict with."""

import pytest
from harness import underway
from refusals import refused

WRITE_CONFLICT = 112


@pytest.fixture
def session(db):
    """With a transaction that has taken its snapshot."""
    db.c.insert_one({"_id": 1, "n": 0})
    with db.client.start_session() as session:
        session.start_transaction()
        assert db.c.find_one(session=session)
        yield session


def add(db, amount, session=None):
    assert db.c.update_one({"_id": 1}, {"$inc": {"n": amount}}, session=session).modified_count


def change_and_change_back(db, session=None):
    add(db, 1, session)
    add(db, -1, session)


def insert_and_delete(db, session=None):
    db.c.insert_one({"_id": "lock"}, session=session)
    db.c.delete_one({"_id": "lock"}, session=session)


@pytest.mark.parametrize("write", [change_and_change_back, insert_and_delete])
@pytest.mark.parametrize("rival", ["plain", "transaction"])
def test_a_write_that_left_the_same_bytes_conflicts(db, session, write, rival):
    with db.client.start_session() as other:
        write(db) if rival == "plain" else other.with_transaction(lambda s: write(db, s))
    with refused(WRITE_CONFLICT):
        write(db, session)


def test_the_commit_finds_such_a_write_too(db, session):
    add(db, 5, session)
    change_and_change_back(db)
    with refused(WRITE_CONFLICT):
        session.commit_transaction()


@pytest.mark.parametrize("job", ["build", "migration"])
def test_a_later_collection_holds_only_its_own_writes(shared_set, db, session, job):
    db.later.insert_many({"firm": i % 10} for i in range(3000))
    if job == "build":
        db.later.create_index("firm")
    else:
        options = ["--to", 2, "--cluster-by", "firm"]
        underway("migrate", "--uri", shared_set.uri, db.later.full_name, *options)
    db.later.insert_one({"_id": "own", "firm": 3}, session=session)
    assert db.later.count_documents({"firm": 3}, session=session) == 1
    assert list(db.later.find({"firm": 3}, session=session)) == [{"_id": "own", "firm": 3}]
    session.commit_transaction()
    assert db.later.count_documents({"firm": 3}) == 301


def test_only_the_last_version_of_a_document_counts_toward_the_limit(db, session):
    db.c.insert_one({"_id": "large", "n": 0, "pad": bytes(4 << 20)}, session=session)
    for _ in range(34):
        db.c.update_one({"_id": "large"}, {"$inc": {"n": 1}}, session=session)
    session.commit_transaction()
    assert db.c.find_one({"_id": "large"})["n"] == 34


def test_the_null_key_of_a_unique_index_passes_to_another_document(db):
    db.c.create_index("number", unique=True)
    db.c.insert_one({"_id": "old"})
    with db.client.start_session() as session, session.start_transaction():
        db.c.delete_one({"_id": "old"}, session=session)
        db.c.insert_one({"_id": "new"}, session=session)
    assert db.c.distinct("_id") == ["new"]
