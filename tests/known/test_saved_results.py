"""Open bugs of `$out` and `$merge`."""

from concurrent.futures import ThreadPoolExecutor

from harness import wait_until
from known_bugs import known_bug
from pymongo.errors import NotPrimaryError
from replica_tools import unfinished_output

SLOW = {"$sum": {"$range": ["$_id", 2_000_000]}}


@known_bug("KB1287", "two overlapping runs of a $merge leave a part of each")
def test_one_of_two_overlapping_merges_wins_whole(db):
    def merge(totals):
        results = [{"_id": n, "total": total} for n, total in enumerate(totals)]
        db.aggregate(
            [{"$documents": results}, *[{"$match": {"$expr": SLOW}}] * 10, {"$merge": "t"}]
        )

    runs = [[110, 100], [100, 110]]
    for _ in range(10):  # One overlap is enough.
        db.t.delete_many({})
        db.t.insert_many({"_id": n, "total": 100} for n in range(2))
        with ThreadPoolExecutor() as pool:
            list(pool.map(merge, runs))
        assert [each["total"] for each in db.t.find(sort=["_id"])] in runs


@known_bug("KB1211", "a failover leaves a $merge with runAsJob half done")
def test_a_merge_in_batches_is_resumed_or_undone_after_a_failover(make_set):
    members = make_set(3)
    db, admin = members.client.shop, members.client.admin
    db.c.insert_many({"_id": n} for n in range(5000))
    # The first two documents fill a batch, and the others take minutes.
    fill = {"$set": {"x": {"$cond": [{"$lt": ["$_id", 2]}, "x" * 2**20, SLOW]}}}
    with ThreadPoolExecutor() as pool:
        pool.submit(db.c.aggregate, [fill, {"$merge": "t"}], comment="runAsJob")
        wait_until(db.t.find_one, "the first batch")
        members.leader().kill()
    members.leader()
    merged = db.t.count_documents({})
    assert merged in (0, 5000) or admin.command("listJobs")["jobs"]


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
