"""Commands do what they say beside late members, renames and other commands."""

import json

import pytest
from harness import underway, wait_until
from job_tools import BY_FIRM, Invoices, Job
from relay import relay
from replica_tools import reconfigure, unfinished_output


@pytest.mark.parametrize("votes", [0, 1])
def test_a_replacement_that_says_done_has_built_the_index(make_set, votes):
    """KB1375"""
    members = make_set(3)
    late = members.followers()[0]
    placement = {late: {"votes": votes, "priority": 0}}
    wait_until(lambda: reconfigure(members.leader(), members.members, placement), "the change")
    invoices = Invoices(members, count=4000)
    first = invoices.commit_without(late, BY_FIRM)
    if votes == 0:
        watch = underway("jobs", "watch", first.id, "--uri", members.uri)
        assert f"{late.address} has no vote, and is still at work" in watch.stdout

    replace = ["index", "replace", "shop.invoices", "by_firm", "--no-wait", "--json"]
    [job] = json.loads(underway(*replace, "--uri", members.uri).stdout)["jobs"]
    assert job["id"] != first.id
    first.limit(0)
    Job(members, job["id"]).await_end()
    stats = invoices.collection.aggregate([{"$indexStats": {}}])
    assert [each["jobId"] for each in stats if each["name"] == "by_firm"] == [job["id"]]


def test_a_fleet_continues_a_replacement_as_it_advises(make_set, tmp_path):
    """KB1376"""
    done, late = (make_set(1, name=name) for name in ("done", "late"))
    (tmp_path / "sets").write_text(f"{done.uri}\n{late.uri}\n")
    replace = ["fleet", "index", "replace", "shop.c", "firm_1", "--sets", tmp_path / "sets"]
    for each in (done, late):
        each.client.shop.c.insert_many({"firm": n} for n in range(5000))
    done.client.shop.c.create_index("firm")
    first = underway(*replace, check=False)  # The other set lacks the index.
    late.client.shop.c.create_index("firm")
    underway(*replace, *first.stdout.partition("run this again with")[2].split())
    assert [len(each.leader().jobs(all=True)) for each in (done, late)] == [2, 2]


def test_verify_passes_while_an_out_ends(make_set):
    """KB1379"""
    members = make_set(1)
    db = members.client.shop
    db.invoices.insert_one({})
    unfinished = [unfinished_output(db, 1000)]  # No leader drops one of a later term.

    def end_out_at_first_check(request, forward):
        if b"validate" in request and unfinished:
            unfinished.pop().rename("report")
        return forward(request)

    with relay(members.members[0], end_out_at_first_check) as address:
        uri = f"mongodb://{address}/?directConnection=true"
        underway("index", "verify", "shop", "--uri", uri)


def test_verify_checks_a_collection_that_is_renamed_onto_a_checked_one(make_set):
    members = make_set(1)
    db = members.client.shop
    db.a.insert_one({})
    db.b.insert_many({} for _ in range(2))
    waiting = [db.b]

    def rename_at_first_check(request, forward):
        if b"validate" in request and waiting:
            waiting.pop().rename("a", dropTarget=True)
        return forward(request)

    with relay(members.members[0], rename_at_first_check) as address:
        uri = f"mongodb://{address}/?directConnection=true"
        assert "ok: 2 documents" in underway("index", "verify", "shop", "--uri", uri).stdout


def test_an_update_runs_although_a_listing_overtakes_each_attempt(make_set):
    """KB1374"""
    members = make_set(1)
    members.client.shop.c.insert_one({})

    def list_jobs_first(request, forward):
        if b"runAsJob" in request:
            members.client.admin.command("listJobs", all=True)
        return forward(request)

    with relay(members.members[0], list_jobs_first) as address:
        uri = f"mongodb://{address}/?directConnection=true&serverSelectionTimeoutMS=5000"
        underway("update", "shop.c", "{}", '{"$set": {"a": 1}}', "--uri", uri)
    assert members.client.shop.c.distinct("a") == [1]
