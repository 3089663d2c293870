"""A statement runs as a job only if every member could finish it."""

from harness import BINARY, wait_until
from refusals import refused
from statement_tools import AS_JOB, ROWS, SMALL_ATOMIC, load

ADD_ONE = {"$inc": {"n": 1}}
CASELESS = {"locale": "en", "strength": 2}
LEAST = {"$minN": {"n": 1, "input": [1]}}
NEW = {
    "$jsonSchema": {"filter": {"$or": [{"$jsonSchema": {"required": ["n"]}}]}, "update": ADD_ONE},
    "$minN": {"filter": {}, "update": [{"$set": {"n": {"$sum": ["$n", {"$first": LEAST}]}}}]},
    "$or at the top of $expr": {
        "filter": {"$expr": {"$or": [{"$gte": ["$n", 0]}, "$absent"]}},
        "update": ADD_ONE,
    },
    "a collation": {"filter": {}, "update": ADD_ONE, "collation": CASELESS},
}


def test_a_job_with_a_new_feature_waits_for_the_last_upgrade(make_set, older):
    members = make_set(3, SMALL_ATOMIC, start=False)
    for member in members.members:
        member.binary = older
    members.start()
    *upgraded, last = members.members
    for member in upgraded:
        member.stop()
        member.binary = BINARY
        members.start()
    last.stop()
    members.leader()
    c = load(members.new_client().shop.c)
    for feature, statement in NEW.items():
        with refused(20, f"{feature} needs every member"):
            c.update_many(**statement, **AS_JOB)
    assert c.update_many({}, ADD_ONE, **AS_JOB).modified_count == ROWS

    last.binary = BINARY
    members.start()
    wait_until(lambda: c.database.command("create", "view", viewOn="c"), "the new set version")
    for statement in NEW.values():
        c.update_many(**statement, **AS_JOB)
    assert c.count_documents({"n": 1 + len(NEW)}) == ROWS
