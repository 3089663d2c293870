"""Commands on indexes that do less, or more, than they say."""

from concurrent.futures import ThreadPoolExecutor

from harness import underway, wait_until
from job_tools import BY_FIRM, Invoices, Job
from known_bugs import known_bug, outcome
from relay import relay
from replica_tools import reconfigure, unfinished_output


@known_bug("KB1375", "index replace rebuilds nothing while a member without a vote still builds")
def test_a_replacement_that_says_done_has_built_the_index(make_set):
    members = make_set(3)
    late = members.followers()[0]
    no_vote = {late: {"votes": 0, "priority": 0}}
    wait_until(lambda: reconfigure(members.leader(), members.members, no_vote), "the change")
    invoices = Invoices(members, count=4000)
    invoices.commit_without(late, BY_FIRM)

    def built_by():
        stages = [{"$indexStats": {}}, {"$match": {"name": "by_firm"}}]
        return invoices.collection.aggregate(stages).next()["jobId"]

    before = built_by()
    replace = ["index", "replace", "shop.invoices", "by_firm", "--uri", members.uri]
    assert underway(*replace, check=False).returncode != 0 or built_by() != before


@known_bug("KB1376", "a second run of fleet index replace rebuilds every finished set")
def test_a_fleet_continues_a_replacement_if_it_says_so(make_set, tmp_path):
    done, late = (make_set(1, name=name) for name in ("done", "late"))
    (tmp_path / "sets").write_text(f"{done.uri}\n{late.uri}\n")
    replace = ["fleet", "index", "replace", "shop.c", "firm_1", "--sets", tmp_path / "sets"]
    for each in (done, late):
        each.client.shop.c.insert_many({"firm": n} for n in range(5000))
    done.client.shop.c.create_index("firm")
    first = underway(*replace, check=False)  # The other set lacks the index.
    late.client.shop.c.create_index("firm")
    builds = len(done.leader().jobs(all=True))
    if "Run this again to continue" in first.stdout:
        underway(*replace)
    assert len(done.leader().jobs(all=True)) == builds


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


@known_bug("KB1379", "index verify fails on a healthy set if a $out ends meanwhile")
def test_verify_passes_while_an_out_ends(make_set):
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
