"""Requests that MongoDB runs. docs/compatibility.md lists more."""

from known_bugs import known_bug, outcome


@known_bug("KB1298", "count refuses the argument `fields`, which MongoDB ignores")
def test_count_takes_fields(db):
    db.c.insert_one({})
    assert outcome(lambda: db.command("count", "c", fields={"_id": 1})["n"]) == 1
