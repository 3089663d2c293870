"""Release 0.6.0 has stored a string that takes long to collate."""

from harness import BINARY
from known_bugs import known_bug
from limits.test_costly_entries import MARKS, processor_seconds


@known_bug("KB1226", "deleting a stored run of combining marks takes as long as its insert did")
def test_a_stored_run_of_marks_is_cheap_to_delete(make_set, release_0_6_0):
    members = make_set(1, start=False)
    [member] = members.members

    def cost(write, argument):
        before = processor_seconds(member)
        write(argument)
        members.wait_until_caught_up()
        return processor_seconds(member) - before

    member.binary = release_0_6_0
    members.start().client.shop.c.create_index("name", collation={"locale": "en"})
    insert = cost(member.client.shop.c.insert_one, {"_id": 1, "name": MARKS[:7000]})
    member.stop()
    member.binary = BINARY
    members.start()
    delete = cost(member.client.shop.c.delete_one, {"_id": 1})
    assert delete < insert / 20
