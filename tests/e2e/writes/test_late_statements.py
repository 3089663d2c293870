"""A `runAsJob` request that arrives after a listing which lacked it may have been repeated."""

import pytest
from driver_tools import connect_as
from job_tools import make_leader
from raw_wire import message
from statement_tools import AS_JOB

STEP = {"q": {}, "u": {"$inc": {"n": 1}}, "multi": True}
UPDATE = {"update": "c", "updates": [STEP], **AS_JOB}


@pytest.fixture
def members(make_set):
    members = make_set(3)
    members.client.test.c.insert_one({"n": 0})
    return members


def listed(member):
    listing = member.client.admin.command("listJobs", all=True)
    return listing["jobs"] + listing["openRequests"]


@pytest.mark.parametrize("lister", ["the same leader", "a leader in between"])
def test_a_statement_that_is_repeated_only_if_it_is_not_listed_runs_once(members, lister):
    first = members.leader()
    held = message(UPDATE | {"$db": "test"})
    with connect_as("PyMongo", first) as proxy:  # It does not pass on that its client has left.
        proxy.send(held[:-1])
        if lister == "a leader in between":
            make_leader(members, members.followers()[0])
        assert not listed(members.leader())
        members.client.test.c.update_many({}, STEP["u"], **AS_JOB)
        make_leader(members, first)
        proxy.ask(held[-1:])
    assert members.client.test.c.find_one()["n"] == 1


def test_frequent_listings_do_not_refuse_a_statement_twice(members):
    leader = members.leader()
    with connect_as("PyMongo", leader) as live, connect_as("PyMongo", leader) as late:
        assert not listed(leader)
        assert "RetryableError" in live.command(UPDATE)["errorLabels"]
        assert not late.command(UPDATE)["ok"]
        shown = listed(leader)  # Unless this machine is so slow that it was given up for lost.
        assert live.command(UPDATE)["ok"] == bool(shown)
    assert members.client.test.c.find_one()["n"] == bool(shown)
