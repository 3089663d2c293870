"""Release 0.6.0 stored definitions that this one refuses."""

import pytest
from known_bugs import known_bug, outcome
from limits.test_old_costly_entries import start_old, upgrade

HALF = r"[a-z\x{a0}-\x{10ffff}]?" * 25  # The limit lies between one of these and two.
DOCUMENT = {"_id": 1, "s": "OK", "pattern": HALF + HALF}


@known_bug("KB1685", "only the patterns that a definition spells out are exempt from the limit")
@pytest.mark.parametrize("kind", ["view", "validator"])
@pytest.mark.parametrize("pattern", [{"$concat": [HALF, HALF]}, "$pattern"], ids=["parts", "field"])
def test_a_computed_pattern_keeps_its_wide_ranges(make_set, release_0_6_0, kind, pattern):
    members = start_old(make_set, release_0_6_0)
    old = members.client.shop
    matches = {"$expr": {"$regexMatch": {"input": "$s", "regex": pattern, "options": "i"}}}
    old.create_collection("c", validator=matches if kind == "validator" else {})
    old.c.insert_one(DOCUMENT)
    old.create_collection("view", viewOn="c", pipeline=[{"$match": matches}])

    def works(shop):
        if kind == "view":
            return shop.view.find_one() == DOCUMENT
        return shop.c.update_one({}, {"$inc": {"n": 1}}).modified_count == 1

    if not works(old):
        raise RuntimeError("it does not work in release 0.6.0 either")
    shop = upgrade(members, lambda member: member.stop()).client.shop
    assert outcome(lambda: works(shop)) is True


@known_bug("KB1754", "a unique text index is listed, but cannot be created")
def test_a_dump_of_a_unique_text_index_restores(make_set, release_0_6_0):
    members = start_old(make_set, release_0_6_0)
    old = members.client.shop
    old.c.create_index([("s", "text")], name="words")
    for option in ("prepareUnique", "unique"):
        old.command("collMod", "c", index={"name": "words", option: True})
    client = upgrade(members, lambda member: member.stop()).client
    # These are the requests of mongodump and mongorestore.
    dumped = [index for index in client.shop.c.list_indexes() if index["name"] == "words"]
    assert outcome(lambda: client.copy.command("createIndexes", "c", indexes=dumped)["ok"]) == 1
