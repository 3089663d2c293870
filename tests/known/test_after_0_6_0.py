"""What release 0.6.0 left behind, and this one mistakes."""

from known_bugs import known_bug
from limits.test_old_costly_entries import start_old, upgrade
from mirrors.test_mirrors_of_0_6_0 import finish
from mongodb import MongoSet


@known_bug("KB1600", "after a move by 0.6.0, a way back keeps a view that has been dropped")
def test_a_way_back_drops_a_view_that_the_old_release_moved(make_set, make_mirror, release_0_6_0):
    old, new = make_set(1, kind=MongoSet), start_old(make_set, release_0_6_0)
    old.client.shop.c.insert_one({})
    old.client.shop.create_collection("v", viewOn="c")
    outward = make_mirror(old, new)
    outward.binary = release_0_6_0
    finish(outward.start().following())
    upgrade(new, lambda member: member.stop()).client.shop.v.drop()
    make_mirror(new, old).start().following().finish()
    assert old.client.shop.list_collection_names(filter={"name": "v"}) == []
