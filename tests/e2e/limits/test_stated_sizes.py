"""Requests at the stated limits run."""


def test_an_idle_leader_takes_a_transaction_within_the_limits(make_set):
    client = make_set(1).client
    pages = client.web.pages
    for field in "abc":
        pages.create_index(field)
    # They take 15.8 MiB.
    pages.insert_many(
        {"_id": f"{n:08}" + "u" * 122, "a": 1, "b": 1, "c": 1} for n in range(100_000)
    )

    def change():
        with client.start_session() as session, session.start_transaction():
            update = {"$set": {"a": 2, "b": 2, "c": 2}}
            return pages.update_many({}, update, session=session).modified_count

    assert change() == 100_000


def test_a_statement_of_105_mib_runs_with_images(make_set):
    db = make_set(1).client.shop
    db.create_collection("c", changeStreamPreAndPostImages={"enabled": True})
    for _ in range(11):
        db.c.insert_many({"pad": "x" * 10_000} for _ in range(1000))
    assert db.c.update_many({}, {"$inc": {"n": 1}}).modified_count == 11_000
