"""A member builds the collated index of `_id` again, since its ICU has changed."""

from known_bugs import known_bug
from replica_tools import FaultyDisk
from upgrades.test_key_versions import CASELESS, other_release  # noqa: F401


@known_bug("KB1757", "without that index, updateLookup goes by the bytes of the _id")
def test_a_lookup_finds_an_id_that_the_collation_makes_equal(make_set, other_release):  # noqa: F811
    members = make_set(1)
    [member] = members.members
    users = members.client.shop.create_collection("users", collation=CASELESS)
    users.insert_one({"_id": "ann"})
    with users.watch() as stream:
        before = stream.resume_token
    users.update_one({"_id": "ann"}, {"$set": {"n": 1}})
    users.delete_one({"_id": "ann"})
    users.insert_one({"_id": "Ann"})
    member.stop()
    member.binary = other_release
    FaultyDisk(member).fail("tiny", "")  # So the build waits for room.
    users = members.start().client.shop.users
    with users.watch(resume_after=before, full_document="updateLookup") as stream:
        found = next(stream)["fullDocument"]
    assert found == {"_id": "Ann"}
