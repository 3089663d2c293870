"""Members remember different arrays in the same index."""

from driver_tools import ready_indexes
from harness import wait_until
from known_bugs import known_bug

QUERY = {"lines": {"$elemMatch": {"amount": {"$lte": 20, "$gte": 10}}}}


@known_bug("KB723", "a member that builds an index later remembers fewer arrays")
def test_pages_from_two_members_give_every_row(make_set):
    members = make_set(3)
    db = members.client.shop
    steady, late = members.followers()

    def page(member, c, skip):
        return [row["_id"] for row in member.client.shop[c.name].find(QUERY, skip=skip, limit=3)]

    # Several tries, since the late member may begin its scan before it has applied the delete.
    for c in (db[f"c{n}"] for n in range(6)):
        c.insert_many({"_id": n, "lines": [{"amount": n}, {"amount": 20 - n}]} for n in range(6))
        c.insert_one({"_id": "draft", "lines": [{"amount": [1, 2]}]})
        members.wait_until_caught_up()
        late.stop()
        index = {"key": {"lines.amount": 1}, "name": "amount"}
        db.command("createIndexes", c.name, indexes=[index], docsPerSecond=5)  # So not at once.
        c.delete_one({"_id": "draft"})
        members.start().wait_until_caught_up()
        wait_until(
            lambda c=c: "amount" in ready_indexes(late.client.shop[c.name]), "the late build"
        )
        assert sorted(page(steady, c, 0) + page(late, c, 3)) == list(range(6))
