"""Release 0.6.0 has stored a string of very many combining marks under a collated index.

It has a Japanese voicing mark too, so only ICU can make its key.
"""

from known_bugs import known_bug
from limits.test_costly_entries import MARKS, processor_seconds
from limits.test_old_costly_entries import ENGLISH, start_old, upgrade


@known_bug("KB1226", "validate makes the key again, in time that grows with the square of the run")
def test_a_stored_run_of_marks_is_cheap_to_validate(make_set, release_0_6_0):
    members = start_old(make_set, release_0_6_0)
    [member] = members.members
    members.client.shop.c.create_index("name", collation=ENGLISH)
    before = processor_seconds(member)
    members.client.shop.c.insert_one({"name": MARKS[:7000] + "\u3099"})
    members.wait_until_caught_up()
    insert = processor_seconds(member) - before
    shop = upgrade(members, lambda member: member.stop()).client.shop
    before = processor_seconds(member)
    shop.command("validate", "c")
    assert processor_seconds(member) - before < insert / 20  # As for its delete.
