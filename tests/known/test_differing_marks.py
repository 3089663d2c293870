"""Members remember different arrays in the same index."""

from harness import wait_until
from known_bugs import known_bug

QUERY = {"lines": {"$elemMatch": {"amount": {"$lte": 20, "$gte": 10}}}}


@known_bug("KB723", "a member that applies an insert and its delete at once has another order")
def test_pages_from_two_members_give_every_row(make_set):
    members = make_set(3)
    # Several, since a step of apply may end between any two writes.
    collections = [members.client.shop[f"c{n}"] for n in range(8)]
    for c in collections:
        c.create_index("lines.amount")
        c.insert_many({"_id": n, "lines": [{"amount": n}, {"amount": 20 - n}]} for n in range(6))
    members.wait_until_caught_up()
    steady, restarted = members.followers()
    restarted.stop()
    for c in collections:
        c.insert_one({"_id": "draft", "lines": [{"amount": [1, 2]}]})
        members.wait_until_caught_up()
        c.delete_one({"_id": "draft"})
    members.start().wait_until_caught_up()

    def page(member, name, skip):
        c = member.client.shop[name]
        return wait_until(lambda: [row["_id"] for row in c.find(QUERY, skip=skip, limit=3)])

    rows = [sorted(page(steady, c.name, 0) + page(restarted, c.name, 3)) for c in collections]
    assert rows == [list(range(6))] * len(collections), rows
