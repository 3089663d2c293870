"""Mirrors of several databases."""

from known_bugs import known_bug
from mirror_tools import BLOCKED
from mongodb import MongoSet


@known_bug("KB1122", "MongoDB has one write block for all its databases")
def test_the_return_of_one_database_leaves_another_that_moved_blocked(make_set, make_mirror):
    old, new = make_set(1, kind=MongoSet), make_set(1, name="new")
    for name in ("returns", "stays"):
        old.client[name].c.insert_one({})
    for name in ("returns", "stays"):
        make_mirror(old, new, "--db", name).start().following().finish()
    make_mirror(new, old, "--db", "returns").start().following().finish()
    reply = old.client.stays.command("insert", "c", documents=[{}])
    assert [error["code"] for error in reply.get("writeErrors", [])] == [BLOCKED]
