"""An exit code of 0 means that what was asked for is true, of the set that was named."""

import contextlib
import json
import signal
import subprocess

import pytest
from bson import encode
from bson.raw_bson import RawBSONDocument
from harness import BINARY, TIMEOUT, underway, wait_until
from job_tools import BY_FIRM, Invoices, Job, make_leader
from locked_set import key_flags
from pymongo.errors import DuplicateKeyError
from relay import relay

IMPATIENT = "&serverSelectionTimeoutMS=1000"
SLOWLY = ["--docs-per-second", "1"]


def run(uri, *args):
    result = underway(*args, "--uri", uri, check=False)
    return result.returncode, result.stdout + result.stderr


def test_a_member_whose_address_another_process_answers_is_missed(make_set):
    members = make_set(3)
    Invoices(members, count=10)
    lost = members.followers()[0]
    direct = f"mongodb://{members.leader().address}/?directConnection=true"
    lost.kill()
    lost.wipe()
    lost.clear_mark()
    alias = f"localhost:{lost.port}"
    others = [member.address for member in members.running()]
    lost.flags = ["--advertise", alias, "--members", ",".join([*others, alias])]
    lost.start()
    for uri in (members.uri, direct):
        for command in (["status"], ["index", "verify"]):
            code, output = run(uri, *command)
            assert code == 1 and lost.address in output, output


@pytest.mark.parametrize("name", ["theirs", "ours"])
def test_no_command_lands_on_another_set_at_a_members_address(make_set, name):
    ours, theirs = make_set(3, name="ours"), make_set(1, name=name, start=False)
    Invoices(ours, count=10)
    lost, stranger = ours.followers()[0], theirs.members[0]
    lost.kill()
    lost.clear_mark()
    stranger.port, stranger.address = lost.port, lost.address
    theirs.start()
    Invoices(theirs, count=10)
    for _ in range(5):  # Its election is then the later one.
        stranger.restart()
        theirs.leader()
    live = "mongodb://" + ",".join(member.address for member in ours.running())
    code, output = run(live, "status")
    assert code == 1 and "Set ours" in output and "DEGRADED" in output, output
    assert run(live, "index", "create", "shop.invoices", "firm")[0] == 0
    assert "firm_1" in ours.leader().client.shop.invoices.index_information()
    assert "firm_1" not in theirs.client.shop.invoices.index_information()
    code, output = run(f"{live},{lost.address}", "status")
    assert code == 1, output


def test_verify_fails_while_an_index_or_its_replacement_is_being_built(shared_set):
    invoices = Invoices(shared_set, "verified", count=500)
    verify = ("index", "verify", "shop.verified")
    job = invoices.build(BY_FIRM, rate=1)
    code, output = run(shared_set.uri, *verify)
    assert code == 1 and "by_firm is not ready" in output, output
    job.await_end()
    assert run(shared_set.uri, *verify)[0] == 0
    replace = ("index", "replace", "shop.verified", "by_firm", "--docs-per-second=1", "--no-wait")
    assert run(shared_set.uri, *replace)[0] == 0
    assert run(shared_set.uri, *verify)[0] == 1
    invoices.collection.drop()


def test_a_member_that_was_away_does_not_say_that_no_job_runs(make_set):
    members = make_set(3)
    invoices = Invoices(members, count=500)
    away = members.followers()[0]
    away.kill()
    invoices.build(BY_FIRM, rate=1)
    members.kill_all()
    away.start()
    for command in ("watch", "list"):
        code, output = run(members.uri + IMPATIENT, "jobs", command)
        assert code == 1 and "No jobs are running" not in output, output


@pytest.mark.parametrize("action", ["limit", "abort"])
def test_watch_judges_a_job_that_the_set_has_forgotten_by_its_result(make_set, action):
    members = make_set(1)
    first, second = (Invoices(members, name, count=500).build(BY_FIRM, rate=1) for name in "ab")
    command = [BINARY, "jobs", "watch", "--uri", members.uri]
    output = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    with subprocess.Popen(command, **output) as watch:
        try:
            assert f"Job {first.id}" in watch.stdout.readline()
            watch.send_signal(signal.SIGSTOP)
            first.await_end()
            second.await_end() if action == "limit" else second.control("abort")
            for number in range(101):
                members.client.other[f"c{number}"].create_index("a")
            assert second.id not in [job["id"] for job in members.members[0].jobs(all=True)]
            watch.send_signal(signal.SIGCONT)
            said = watch.communicate(timeout=TIMEOUT / 2)[0]
        finally:
            watch.kill()
    assert watch.returncode == (0 if action == "limit" else 1), said


def test_a_forgotten_replacement_is_not_judged_by_the_index_that_it_was_to_replace(make_set):
    members = make_set(1)
    (member,) = members.members
    members.client.shop.c.insert_many({"a": n, "b": n} for n in range(3000))
    members.client.shop.c.create_index("a", name="x")
    command = [BINARY, "index", "replace", "shop.c", "x", "b", "--docs-per-second", "1"]
    output = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    with subprocess.Popen([*command, "--uri", members.uri], **output) as replace:
        try:
            assert any("%" in line for line in replace.stdout)  # It has seen the job.
            replace.send_signal(signal.SIGSTOP)
            members.client.admin.command("controlJob", member.jobs()[0]["id"], action="abort")
            for number in range(101):
                members.client.other[f"c{number}"].create_index("a")
            member.restart()
            members.leader()
            replace.send_signal(signal.SIGCONT)
            said = replace.communicate(timeout=TIMEOUT / 2)[0]
        finally:
            replace.kill()
    assert replace.returncode == 1, said


def test_many_failed_builds_leave_the_list_of_jobs_small(make_set):
    members = make_set(1)
    invoices = members.client.shop.invoices
    invoices.insert_many({"number": f"{n // 2:02500}"} for n in range(200))
    for _ in range(70):
        with pytest.raises(DuplicateKeyError):
            invoices.create_index("number", unique=True)
    assert run(members.uri, "status")[0] == 0
    jobs = members.members[0].jobs(all=True)
    assert len(jobs) == 70 and jobs[-1]["duplicates"]


def test_a_duplicate_that_is_not_text_leaves_the_list_of_jobs_readable(shared_set, db):
    raw = encode({"number": "BAD!"}).replace(b"BAD!", b"\xff\xfe\xfd\xfc")
    db.c.insert_many([RawBSONDocument(raw), RawBSONDocument(raw)])
    index = {"key": {"number": 1}, "name": "number", "unique": True}
    number = db.command("createIndexes", "c", indexes=[index], wait=False)["jobId"]
    assert Job(shared_set, number).await_phase(shared_set.leader(), "aborted")["code"] == 11000


def test_a_rollout_stops_when_its_canary_dies_at_work(make_set, tmp_path):
    canary, other = sets = [make_set(1, name=name) for name in ("canary", "other")]
    for each in sets:
        Invoices(each, count=500)
    other.client.shop.invoices.delete_many({})
    (tmp_path / "sets").write_text("".join(f"{each.uri}{IMPATIENT}\n" for each in sets))
    create = ["fleet", "index", "create", "shop.invoices", "firm", "--docs-per-second=1", "--json"]
    command = [BINARY, *create, "--sets", tmp_path / "sets"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as roll:
        try:
            wait_until(canary.members[0].jobs)
            canary.kill_all()
            reply = json.loads(roll.communicate(timeout=TIMEOUT)[0])
        finally:
            roll.kill()
    assert [entry["state"] for entry in reply["sets"]] == ["failed", "skipped"]


@pytest.mark.parametrize("text", ['{"a": 1} {"b": 2}', '{"a": 1}, "b": 2}', '{"a": 1} x', " "])
def test_json_must_be_one_document(shared_set, db, text):
    db.c.insert_one({})
    code, output = run(shared_set.uri, "index", "create", db.c.full_name, "a", "--partial", text)
    assert code != 0 and "bad JSON" in output, output


@pytest.mark.parametrize("hidden", [False, True])
def test_create_fails_if_the_index_differs_only_in_being_hidden(shared_set, db, hidden):
    db.c.create_index("a", hidden=hidden)
    create = ["index", "create", db.c.full_name, "a"]
    assert run(shared_set.uri, *create, *["--hidden"] * hidden)[0] == 0
    code, output = run(shared_set.uri, *create, *["--hidden"] * (not hidden))
    assert code == 1 and "hidden: change that with collMod" in output, output


@pytest.mark.parametrize("name", ["theirs", "ours"])
def test_no_backup_is_taken_from_another_set(make_set, tmp_path, name):
    ours, theirs = make_set(1, name="ours"), make_set(1, name=name)
    backup = ["backup", tmp_path / "backup", "--from"]
    code, output = run(ours.uri, *backup, theirs.leader().address)
    assert code == 1 and "another set" in output, output
    assert run(ours.uri, *backup, f"localhost:{ours.leader().port}")[0] == 0


@pytest.mark.parametrize("name", ["date", "double", "bool", "string"])
def test_a_partial_filter_may_name_any_type(shared_set, db, name):
    db.c.insert_one({})
    wanted = {"a": {"$type": name}, "b": '{"$type": "date"}'}
    create = ["index", "create", db.c.full_name, "a", "--partial", json.dumps(wanted, indent=1)]
    underway(*create, "--uri", shared_set.uri)
    assert db.c.index_information()["a_1"]["partialFilterExpression"] == wanted


def test_a_change_whose_reply_was_lost_has_succeeded(make_set):
    members = make_set(1)
    invoices = Invoices(members, count=2000)
    invoices.collection.create_index("total")
    job = invoices.build(BY_FIRM, rate=1)
    to_lose = {b"dropIndexes\0", b"controlJob\0"}

    def lose_first_reply(request, forward):
        reply, names = forward(request), {name for name in to_lose if name in request}
        to_lose.difference_update(names)
        return None if names else reply

    with relay(members.leader(), lose_first_reply) as address:
        uri = f"mongodb://{address}/?directConnection=true"
        for command in (["jobs", "abort", job.id], ["index", "drop", "shop.invoices", "total_1"]):
            code, output = run(uri, *command)
            assert code == 0, output
            assert run(uri, *command)[0] == 1
        assert not to_lose
        to_lose.add(b"dropIndexes\0")
        code, output = run(uri, "index", "drop", "shop.invoices", "misspelt")
        assert code == 1 and not to_lose, output


def test_no_command_waits_for_an_aborted_job_that_a_member_still_shows(make_set, tmp_path):
    members = make_set(3, key_flags(tmp_path / "key")).start()
    invoices = Invoices(members, count=2000)
    job = invoices.build(BY_FIRM, rate=1)
    stale = members.followers()[0]
    job.on(stale)
    stale.stop()
    job.control("abort")
    invoices.collection.create_indexes([BY_FIRM])
    stale.flags = [str(word) for word in key_flags(tmp_path / "another")]  # Cuts it off.
    stale.start()
    assert job.on(stale)["phase"] != "aborted"
    create = ["index", "create", "shop.invoices", "firm,total:-1", "--name", "by_firm"]
    for command in (create, ["jobs", "watch"]):
        code, output = run(members.uri, *command)
        assert code == 0, output


@contextlib.contextmanager
def started(*args):
    """The command, once it has printed a line."""
    with subprocess.Popen(
        [BINARY, *args], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    ) as command:
        try:
            assert command.stdout.readline()
            yield command
        finally:
            command.kill()


def test_a_direct_command_follows_its_job_through_a_handover(make_set):
    members = make_set(3)
    Invoices(members, count=3000)
    leader, successor = members.leader(), members.followers()[0]
    direct = f"mongodb://{leader.address}/?directConnection=true&serverSelectionTimeoutMS=5000"
    make_leader(members, leader)
    with started("index", "create", "shop.invoices", "firm", *SLOWLY, "--uri", direct) as create:
        (job,) = wait_until(leader.jobs)
        make_leader(members, successor)
        with contextlib.suppress(subprocess.TimeoutExpired):
            create.wait(6)
        Job(members, job["id"]).limit(0)
        output = create.communicate(timeout=TIMEOUT)[0]
    assert create.returncode == 0, output


@pytest.mark.parametrize("scope", ["--all", "shop"])
def test_a_migration_of_many_collections_passes_over_those_that_are_dropped(make_set, scope):
    members = make_set(1)
    shop = members.client.shop
    for name in ("a", "b"):
        Invoices(members, name, count=3000)
    shop.create_collection("c")
    flags = ["--to", "2", "--cluster-by", "firm", *SLOWLY, "--uri", members.uri]
    with started("migrate", scope, *flags) as migrate:
        (job,) = wait_until(members.leader().jobs)
        assert job["ns"] == "shop.a"
        shop.b.drop()  # Before its turn.
        shop.a.drop()
        output = migrate.communicate(timeout=TIMEOUT)[0]
    assert migrate.returncode == 0, output
    assert shop.command("collStats", "c")["storageFormat"] == 2
    assert shop.list_collection_names() == ["c"]


def test_create_fails_if_its_index_is_being_replaced_by_another(make_set):
    members = make_set(1)
    members.client.shop.c.insert_many({"a": i, "b": i} for i in range(2000))
    where = ("--no-wait", "--uri", members.uri)
    members.client.shop.c.create_index("a", name="n", unique=True)
    consent = "--accept-losing-uniqueness"
    underway("index", "replace", "shop.c", "n", "b", "--docs-per-second=1", consent, *where)
    create = ("index", "create", "shop.c", "a", "--name", "n", "--unique")
    result = underway(*create, *where, check=False)
    assert result.returncode == 1 and "is being replaced" in result.stderr


def test_a_dry_run_fails_as_the_build_would(shared_set, db):
    """KB1916"""
    db.c.insert_many([{"ref": 1}, {"_id": "both", "ref": 2, "a": [1, 2], "b": [3, 4]}])
    create = ("index", "create", db.c.full_name, "ref,a,b", "--unique", "--uri", shared_set.uri)
    for flags in (["--dry-run"], []):
        result = underway(*create, *flags, check=False)
        assert result.returncode == 1
        assert "parallel arrays" in result.stderr and "both" in result.stderr
