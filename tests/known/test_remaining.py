"""Open bugs of dumps."""

from job_tools import Job
from known_bugs import known_bug
from pymongo import MongoClient


@known_bug("KB103", "a script that only lists indexes omits one that its member still builds")
def test_any_dump_tool_gets_a_committed_index_or_an_error(make_set):
    members = make_set(3)
    db = members.client.shop
    db.c.insert_many({"a": i} for i in range(3000))
    members.wait_until_caught_up()
    late = members.followers()[0]
    late.stop()
    built = db.command("createIndexes", "c", indexes=[{"key": {"a": 1}, "name": "a_1"}])
    Job(members, built["jobId"]).control("pause")
    late.start()
    members.wait_until_caught_up()
    with MongoClient(late.address, directConnection=True, appName="nightly-export") as tool:
        reply = tool.shop.command("listIndexes", "c", maxTimeMS=1000, check=False)
    assert not reply["ok"] or "a_1" in [index["name"] for index in reply["cursor"]["firstBatch"]]
