"""Release 0.6.0 let a view differ in collation from one that reads it."""

from known_bugs import known_bug, outcome
from limits.test_old_costly_entries import start_old, upgrade


@known_bug("KB1825", "such a pair cannot be made again, as a restore or a mirror must")
def test_the_views_of_an_upgraded_set_can_be_copied(make_set, release_0_6_0):
    members = start_old(make_set, release_0_6_0)
    members.client.shop.create_collection("top", viewOn="base")
    members.client.shop.create_collection("base", viewOn="c", collation={"locale": "fr"})
    client = upgrade(members, lambda member: member.stop()).client
    views = list(client.shop.list_collections(filter={"type": "view"}))
    made = [
        outcome(lambda view=view: client.copy.command("create", view["name"], **view["options"]))
        for view in views
    ]
    assert "error 167" not in made
