"""Open bugs of `$out` and `$merge`."""

from harness import BINARY, wait_until
from known_bugs import known_bug
from pymongo.errors import NotPrimaryError
from replica_tools import running_out


@known_bug("KB1483", "an unfinished $out of release 0.6.0 is never dropped")
def test_a_new_leader_drops_the_unfinished_output_of_an_old_one(make_set, release_0_6_0):
    members = make_set(1, start=False)
    [member] = members.members
    member.binary = release_0_6_0
    running_out(members.start().client.shop)
    member.kill()
    member.binary = BINARY
    client = members.start().client
    running_out(client.zoo)  # The last that a leader drops.
    member.kill()
    members.start()
    wait_until(lambda: not client.zoo.list_collection_names(), "the leader's clean-up")
    assert client.shop.list_collection_names() == []


@known_bug("KB849", "$out and $merge fail on a follower")
def test_a_follower_saves_a_result(shared_set, db):
    db.c.insert_one({"_id": 1})
    for stage in ("out", "merge"):
        try:
            shared_set.followers()[0].client[db.name].c.aggregate([{f"${stage}": stage}])
        except NotPrimaryError as error:
            raise AssertionError(f"the follower refused ${stage}") from error
        assert list(db[stage].find()) == [{"_id": 1}]
