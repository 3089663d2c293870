"""The load generator: that it passes a right set, also through crashes, and fails a wrong one."""

import json
import subprocess

import pytest
from harness import BINARY, TIMEOUT, Ports, underway, wait_until

SMALL = ["--documents=3000", "--firms=30", "--warm-up=0", "--after=0", "--sessions=16", "--json"]


def start(replica_set, collection, *flags, until="Starting traffic"):
    """Returns once it has said `until`."""
    uri = f"{replica_set.uri}&serverSelectionTimeoutMS={TIMEOUT * 1000}"
    command = [BINARY, "bench", "--uri", uri, "--collection", collection.full_name, *SMALL, *flags]
    process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    for line in process.stderr:
        if line.startswith(until):
            break
    return process


def finish(process, code=0):
    output, errors = process.communicate()
    assert process.returncode == code, output[:3000] + errors
    return json.loads(output)


def wait_for_build(replica_set, collection):
    def own_jobs():
        jobs = replica_set.leader().jobs()
        return [
            job for job in jobs if job["ns"] == collection.full_name and "due" in job["indexes"]
        ]

    [job] = wait_until(own_jobs)
    return job


def hold_with_a_slow_build(replica_set, collection, *flags):
    """Starts traffic that goes on until the returned function is called, which gives the report."""
    process = start(replica_set, collection, "--seconds=0", "--docs-per-second=1", *flags)
    job = wait_for_build(replica_set, collection)

    def release(code):
        underway("jobs", "limit", job["id"], 0, "--uri", replica_set.uri)
        return finish(process, code)

    return release


def await_writes(collection, count=200):
    goal = wait_until(lambda: collection.count_documents({"rev": {"$gt": 1}}) + count)
    wait_until(lambda: collection.count_documents({"rev": {"$gt": 1}}) >= goal)


@pytest.mark.parametrize(
    "flags",
    [
        "--job=index --rate=600",
        "--job=unique --reads=causal --balance",
        "--job=migrate --reads=leader",
        "--job=index --multiplex=200 --balance",
        "--job=migrate --mix=small-updates --ids=random --indexes=10",
        "--job=index --mix=half-inserts --ids=objectid --rate=600",
    ],
)
def test_a_run_reports_and_audits(shared_set, db, flags):
    report = finish(start(shared_set, db.invoices, "--seconds=2", *flags.split()))
    assert report["checked"] > 0 and report["wrong"] == report["failed"] == 0
    [job] = report["jobs"]
    assert 0 < job["liveSeconds"] <= job["everywhereSeconds"]
    assert len(report["series"]) >= 2
    assert len(report["disks"]) == 3
    stored = db.invoices.count_documents({})
    assert [member["documents"] for member in report["audit"]] == [stored] * 3


@pytest.mark.parametrize("multiplex", [0, 200])
def test_answers_stay_right_through_crashes(make_set, multiplex):
    replica_set = make_set(3)
    invoices = replica_set.client.shop.invoices
    flags = ["--balance", "--status-share=0.2", f"--multiplex={multiplex}"]
    release = hold_with_a_slow_build(replica_set, invoices, *flags)
    for pick in (replica_set.leader, lambda: replica_set.followers()[0], replica_set.leader):
        await_writes(invoices)
        pick().restart()
        replica_set.wait_until_healthy()
    report = release(0)
    assert report["retried"] > 0 and report["checkedByStatus"] > 0


def test_a_member_that_hangs_during_the_set_up_is_left_out(make_set):
    replica_set = make_set(3)
    flags = ("--job=none", "--seconds=1", "--no-audit")
    follower = replica_set.followers()[0]
    process = start(replica_set, replica_set.client.shop.invoices, *flags, until="Preparing")
    follower.pause()
    assert finish(process)["checked"] > 0


@pytest.mark.parametrize(
    ("change", "problem"),
    [({"$set": {"note": "x"}}, "we never wrote"), ({"$set": {"firm": 0}}, "the sums")],
)
def test_meddling_is_caught(shared_set, db, change, problem):
    release = hold_with_a_slow_build(shared_set, db.invoices)
    db.invoices.update_many({"firm": 1}, change)
    await_writes(db.invoices)
    report = release(1)
    assert report["wrong"] > 0
    assert any(problem in text for text in report["problems"])


def test_a_failed_job_does_not_cost_the_report(shared_set, db):
    process = start(shared_set, db.invoices, "--seconds=0", "--docs-per-second=1")
    job = wait_for_build(shared_set, db.invoices)
    await_writes(db.invoices)
    underway("jobs", "abort", job["id"], "--uri", shared_set.uri)
    report = finish(process, 1)
    assert report["checked"] > 0 and report["wrong"] == 0
    assert [problem.partition(":")[0] for problem in report["problems"]] == ["the job failed"]
    assert [member["ok"] for member in report["audit"]] == [True] * 3


def test_files_steer_and_record_a_run(shared_set, db, tmp_path):
    rate, progress = tmp_path / "rate", tmp_path / "progress"
    rate.write_text("300")
    flags = ("--job=none", "--seconds=86400", "--rate=1", "--rate-file", rate)
    process = start(shared_set, db.invoices, *flags, "--progress-file", progress)
    await_writes(db.invoices, 50)
    rate.write_text("stop")
    report = finish(process)
    last = json.loads(progress.read_text().splitlines()[-1])
    assert last["offeredPerSecond"] == 300
    assert 50 <= last["checked"] <= report["checked"]


def test_the_wait_for_a_session_is_told_apart(shared_set, db):
    flags = ("--job=none", "--seconds=2", "--no-audit", "--rate=1000000")
    before = finish(start(shared_set, db.invoices, *flags))["before"]
    for way in (before["read"], before["write"]):
        assert way["p99Ms"] / 10 < way["sessionWaitP99Ms"] <= way["p99Ms"] <= way["p999Ms"]
        assert before["generatorDelayP99Ms"] < way["sessionWaitP99Ms"]


def test_generators_share_reused_data(shared_set, db):
    finish(start(shared_set, db.invoices, "--job=none", "--seconds=1", "--balance"))
    flags = ("--reuse", "--parts=2", "--seconds=2", "--rate=600")
    parts = [start(shared_set, db.invoices, *flags, f"--part={i}") for i in range(2)]
    reports = [finish(part) for part in parts]
    assert not any("loadSeconds" in report for report in reports)
    assert sum(report["offeredPerSecond"] for report in reports) == pytest.approx(600, abs=1)
    stored = db.invoices.count_documents({})
    assert sum(report["audit"][0]["documents"] for report in reports) == stored
    assert (
        "other settings"
        in finish(start(shared_set, db.invoices, "--reuse", "--seed=2"), 1)["error"]
    )


@pytest.mark.parametrize("names", ["invoices", "invoices_dataset", "invoices invoices_dataset"])
def test_somebody_elses_collections_are_left_alone(shared_set, db, names):
    theirs = {"_id": 1, "version": 1}
    for name in names.split():
        db[name].insert_one(theirs)
    refusal = finish(start(shared_set, db.invoices, "--job=none", "--seconds=1"), 1)
    assert "not the benchmark's" in refusal["error"]
    left = {name: list(db[name].find()) for name in db.list_collection_names()}
    assert left == {name: [theirs] for name in names.split()}


def test_timed_queries_answer_alike_in_both_formats(shared_set, db):
    def answers(*flags):
        kinds = finish(start(shared_set, db.invoices, "--queries", *flags))["kinds"]
        return {kind["name"]: (kind["rows"], kind["digest"]) for kind in kinds}

    first = answers()
    assert first["find by _id"][0] == 200
    assert answers("--format=2") == first
    assert db.invoices.count_documents({}) == 3000


def test_the_demo_passes(tmp_path):
    ports = Ports(5)
    flags = ("--documents=10000", "--rate=200", "--", "--threads=2", "--cache-mb=32")
    result = underway("demo", "--dir", tmp_path / "demo", "--port", ports.first, *flags)
    ports.release()
    assert result.stderr.count("resumed from its checkpoint") == 3
    assert result.stdout.count("valid indexes: _id_, latest, due") == 5
    assert not (tmp_path / "demo").exists()
