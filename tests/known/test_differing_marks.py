"""Members remember different arrays in the same index."""

from known_bugs import known_bug
from queries.test_pages_after_jobs import INDEX, assert_one_order, turn_around


@known_bug("KB723", "in its turn in place a member cannot read large fields that a write removes")
def test_members_have_one_order_after_a_build_that_began_in_a_turn(make_set):
    def insert(c):
        c.insert_one({"_id": "draft", "lines": [{"amount": [1, 2], "text": "x" * 2000}]})

    def build_and_delete(c):
        c.database.command("createIndexes", "c", indexes=[INDEX])
        c.delete_one({"_id": "draft"})

    assert_one_order(turn_around(make_set, build_and_delete, before=insert))
