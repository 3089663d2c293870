"""Release 0.6.0 has stored a pattern that is past today's limit on caseless ranges."""

import pytest
from known_bugs import known_bug, outcome
from limits.test_old_costly_entries import start_old, upgrade

PATTERN = "^" + r"[a-z\x{a0}-\x{10ffff}]?" * 50 + "$"


@pytest.fixture
def shop(make_set, release_0_6_0):
    members = start_old(make_set, release_0_6_0)
    old = members.client.shop
    old.c.insert_one({"_id": 1, "s": "ok"})
    stages = [{"$match": {"s": {"$regex": PATTERN, "$options": "i"}}}]
    old.create_collection("v", viewOn="c", pipeline=stages)
    return upgrade(members, lambda member: member.stop()).client.shop


@known_bug("KB1685", "a stored view's pattern is compiled under today's limit")
def test_a_stored_view_can_be_read(shop):
    assert outcome(shop.v.find_one) == {"_id": 1, "s": "ok"}
