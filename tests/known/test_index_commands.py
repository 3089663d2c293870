"""Commands on indexes that do less, or more, than they say."""

from concurrent.futures import ThreadPoolExecutor

from harness import wait_until
from job_tools import Job
from known_bugs import known_bug, outcome


@known_bug("KB1318", "an index loses prepareUnique if its collection is renamed during the build")
def test_prepare_unique_survives_a_rename(shared_set, db):
    db.staging.insert_many({"n": n} for n in range(3000))
    index = {"key": {"n": 1}, "name": "n", "prepareUnique": True}
    with ThreadPoolExecutor() as pool:
        pool.submit(db.command, "createIndexes", "staging", indexes=[index], docsPerSecond=1)
        [job] = wait_until(shared_set.leader().jobs, "the build")
        db.staging.rename("c")
        Job(shared_set, job["id"]).limit(0)
    assert outcome(lambda: db.c.insert_one({"n": 1})) == "error 11000"
