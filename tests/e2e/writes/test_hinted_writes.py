"""MongoDB lets a hinted sparse or partial index narrow a write. Here it would change more."""

import pytest
from refusals import refused

WRITES = [
    lambda c, query, **options: c.delete_many(query, **options),
    lambda c, query, **options: c.delete_one(query, **options),
    lambda c, query, **options: c.update_many(query, {"$inc": {"n": 1}}, **options),
    lambda c, query, **options: c.update_one(query, {"$inc": {"n": 1}}, upsert=True, **options),
    lambda c, query, **options: c.find_one_and_replace(query, {"n": 9}, **options),
]


@pytest.mark.parametrize(
    "options", [{"sparse": True}, {"partialFilterExpression": {"voided": True}}]
)
def test_a_write_is_refused_if_its_hinted_index_may_lack_a_match(db, options):
    kept = [{"_id": i} for i in range(10)]
    db.c.insert_many(kept)
    hint = db.c.create_index("voided", **options)
    for write in WRITES:
        db.c.insert_one({"_id": 10, "voided": True})
        before = list(db.c.find())
        with refused(2, "may lack documents"):
            write(db.c, {}, hint=hint)
        with refused(2, "may lack documents"), db.client.start_session() as session:
            session.start_transaction()
            write(db.c, {}, hint=hint, session=session)
        assert list(db.c.find()) == before

        write(db.c, {"voided": True}, hint=hint)
        assert db.c.find_one_and_delete({"_id": 10}) != before[-1]
        assert list(db.c.find()) == kept
