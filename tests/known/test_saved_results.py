"""Open bugs of `$out` and `$merge`."""

from concurrent.futures import ThreadPoolExecutor

from harness import wait_until
from known_bugs import known_bug
from pymongo.errors import NotPrimaryError
from replica_tools import unfinished_output

SLOW = {"$sum": {"$range": ["$_id", 2_000_000]}}


@known_bug("KB1196", "a new leader drops a user's collection that is named like a $out's")
def test_a_new_leader_drops_no_collection_of_a_user(make_set):
    members = make_set(1)
    client = members.client
    mine = unfinished_output(client.shop, 0)  # By a user's create and rename.
    mine.insert_one({})
    client.zoo.c.insert_many({"_id": n} for n in range(5000))
    with ThreadPoolExecutor() as pool:
        # A real unfinished result, which is the last that a leader drops.
        pool.submit(client.zoo.c.aggregate, [{"$set": {"n": SLOW}}, {"$out": "t"}])
        wait_until(lambda: len(client.zoo.list_collection_names()) == 2, "the $out to begin")
        members.members[0].restart()
    wait_until(lambda: client.zoo.list_collection_names() == ["c"], "the leader's clean-up")
    assert mine.count_documents({}) == 1


@known_bug("KB849", "$out and $merge fail on a follower")
def test_a_follower_saves_a_result(shared_set, db):
    db.c.insert_one({"_id": 1})
    for stage in ("out", "merge"):
        try:
            shared_set.followers()[0].client[db.name].c.aggregate([{f"${stage}": stage}])
        except NotPrimaryError as error:
            raise AssertionError(f"the follower refused ${stage}") from error
        assert list(db[stage].find()) == [{"_id": 1}]
