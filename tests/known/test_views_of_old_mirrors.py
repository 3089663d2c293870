"""Release 0.6.0 does not record which of a target's views its mirror made."""

from known_bugs import known_bug


@known_bug("KB1812", "a discard drops an equal view that the target had before")
def test_a_discard_keeps_the_targets_equal_view(make_set, make_mirror, release_0_6_0):
    old, new = make_set(1, name="old"), make_set(1, name="new")
    old.client.shop.c.insert_one({})
    for members in (old, new):
        members.client.reports.create_collection("v", viewOn="c")
    mirror = make_mirror(old, new)
    mirror.binary = release_0_6_0
    records = new.client.admin.underway_mirror
    mirror.start().following().wait_until(lambda: records.find_one({"pairs.0": {"$exists": 1}}))
    mirror.command("abort", "--discard")
    assert new.client.reports.list_collection_names() == ["v"]
