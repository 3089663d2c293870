"""The operator's commands, on one set."""

import json
import os
import pty
import re
import signal
import subprocess
from pathlib import Path

import pymongo
import pytest
from harness import BINARY, TIMEOUT, Ports, underway, wait_until
from locked_set import ROOT, key_flags, make_locked_set, root_uri, tls_flags
from refusals import refused

SLOW = ("--docs-per-second", 1)  # Such a job outlasts its test.


def cli(replica_set, *args, code=0):
    result = underway(*args, "--uri", replica_set.uri, "--json", check=False)
    assert result.returncode == code, result.stdout + result.stderr
    reply = json.loads(result.stdout)
    assert reply["ok"] == (code == 0)
    return reply


def fill(collection, count=2000):
    collection.insert_many({"_id": i, "firm": i % 7, "number": i} for i in range(count))
    return collection.full_name


def formats(members, collection):
    databases = (member.client[collection.database.name] for member in members)
    return [
        database.command("collStats", collection.name)["storageFormat"] for database in databases
    ]


def test_an_index_is_created_listed_verified_and_dropped(shared_set, db):
    ns = fill(db.invoices)
    cli(shared_set, "index", "create", ns, "firm, number:-1")
    for member in shared_set.members:
        assert "firm_1_number_-1" in member.client[db.name].invoices.index_information()
    assert cli(shared_set, "index", "create", ns, '{"firm": 1, "number": -1}')["jobs"][0]["done"]

    listed = {index["name"]: index for index in cli(shared_set, "index", "list", ns)["indexes"]}
    assert listed["firm_1_number_-1"]["key"] == {"firm": 1, "number": -1}
    assert len(listed["firm_1_number_-1"]["readyOn"]) == 3
    checks = cli(shared_set, "index", "verify", ns)["checks"]
    assert [check["keysPerIndex"]["firm_1_number_-1"] for check in checks] == [2000] * 3

    cli(shared_set, "index", "drop", ns, "firm_1_number_-1")
    assert list(db.invoices.index_information()) == ["_id_"]
    assert cli(shared_set, "index", "drop", ns, "none", code=1)["code"] == "IndexNotFound"
    cli(shared_set, "index", "verify", f"{db.name}.none", code=1)
    cli(shared_set, "index", "create", f"{db.name}.none", "firm", code=1)
    assert db.list_collection_names() == ["invoices"]


def test_verify_writes_its_progress_to_a_file(shared_set, db):
    ns = fill(db.invoices)
    result = underway("index", "verify", ns, "--docs-per-second", 1000, "--uri", shared_set.uri)
    for member in shared_set.members:
        percents = re.findall(rf"{member.address} .*\] +(\d+)%", result.stderr)
        assert int(percents[0]) < int(percents[-1]) == 100, result.stderr


def test_workers_check_a_large_collection_as_one_thread_does(shared_set, db):
    db.invoices.create_index("number", unique=True)
    rows = ({"_id": i, "number": i, "scan": os.urandom(40_000)} for i in range(900))
    db.invoices.insert_many(rows)
    shared = db.command("validate", "invoices", md5=True)
    alone = db.command("validate", "invoices", md5=True, docsPerSecond=10**9)
    assert shared["valid"]
    assert shared["keysPerIndex"] == alone["keysPerIndex"] == {"_id_": 900, "number_1": 900}
    assert shared["md5"] == alone["md5"] == db.command("dbHash", "invoices")["md5"]


def test_a_dry_run_lists_what_aborts_a_unique_index(shared_set, db):
    ns = fill(db.invoices)
    create = ("index", "create", ns, "number", "--unique")
    assert cli(shared_set, *create, "--dry-run")["duplicateKeys"] == 0
    db.invoices.insert_one({"_id": -1, "number": 5})
    [duplicate] = cli(shared_set, *create, "--dry-run", code=1)["duplicates"]
    assert (duplicate["key"], sorted(duplicate["ids"])) == ({"number": 5}, [-1, 5])
    assert "duplicate" in cli(shared_set, *create, code=1)["error"]
    assert list(db.invoices.index_information()) == ["_id_"]


def test_a_job_is_steered_and_its_outcome_stays(shared_set, db):
    ns = fill(db.invoices)

    def start(key):
        return cli(shared_set, "index", "create", ns, key, *SLOW, "--no-wait")["jobs"][0]["id"]

    def on_members(job, field, *flags):
        jobs = cli(shared_set, "jobs", "list", *flags)["jobs"]
        return [m.get(field) for listed in jobs if listed["id"] == job for m in listed["members"]]

    job = start("firm")
    cli(shared_set, "jobs", "pause", job)
    wait_until(lambda: on_members(job, "paused") == [True] * 3)
    status = underway("status", "--uri", shared_set.uri).stdout
    assert status.count("PAUSED") == 3 and "Votes missing: " in status
    cli(shared_set, "jobs", "limit", job, 0)
    cli(shared_set, "jobs", "resume", job)
    cli(shared_set, "jobs", "watch", job)
    assert on_members(job, "phase") == []
    assert on_members(job, "phase", "--all") == ["done"] * 3

    job = start("number")
    cli(shared_set, "jobs", "abort", job)
    assert "aborted" in cli(shared_set, "jobs", "watch", job, code=1)["error"]
    cli(shared_set, "jobs", "watch", 999999, code=1)


def test_a_terminal_gets_progress_bars_and_no_control_characters_from_names(shared_set, db):
    ns = fill(db["a\x1b]0;title\x07"])
    terminal, inside = pty.openpty()
    command = [BINARY, "index", "create", ns, "firm", "--uri", shared_set.uri]
    with subprocess.Popen(
        [*command, "--docs-per-second=5000"], stdout=inside, stderr=inside
    ) as run:
        os.close(inside)
        shown = b""
        with pytest.raises(OSError):  # At the end of the output.
            while True:
                shown += os.read(terminal, 4096)
    os.close(terminal)
    assert run.returncode == 0
    assert b"[####################] 100%" in shown and b"\x1b[3A" in shown
    assert b"\x1b]" not in shown and b"\x07" not in shown


def test_migrate_waits_for_every_reachable_member(make_set):
    replica_set = make_set(3)
    shop = replica_set.client.shop
    ns = fill(shop.invoices)
    fill(shop.credits)
    cli(replica_set, "migrate", ns, "--to", 2, "--cluster-by", "firm")
    assert formats(replica_set.members, shop.invoices) == [2] * 3
    assert formats(replica_set.members, shop.credits) == [1] * 3
    cli(replica_set, "index", "verify")

    down = replica_set.followers()[0]
    down.kill()
    jobs = cli(replica_set, "migrate", "--all", "--to", 2, "--cluster-by", "firm")["jobs"]
    assert {job["ns"]: job.get("unreachable") for job in jobs} == {
        "shop.credits": [down.address],
        "shop.invoices": None,
    }
    assert formats(replica_set.running(), shop.credits) == [2] * 2
    checks = cli(replica_set, "index", "verify", ns, code=1)["checks"]
    assert [check["member"] for check in checks if not check["ok"]] == [down.address]

    down.start()
    replica_set.wait_until_healthy()
    cli(replica_set, "migrate", "shop", "--to", 1)
    for collection in shop.invoices, shop.credits:
        assert formats(replica_set.members, collection) == [1] * 3
    cli(replica_set, "migrate", "shop.none", "--to", 1, code=1)


def test_commands_on_many_collections_pass_over_views(make_set):
    replica_set = make_set(1)
    shop = replica_set.client.shop
    ns = fill(shop.invoices)
    shop.command("create", "unpaid", viewOn="invoices", pipeline=[])
    for scope in [], ["shop"]:
        checks = cli(replica_set, "index", "verify", *scope)["checks"]
        assert [check["ns"] for check in checks] == [ns]
        cli(replica_set, "index", "advise", *scope)
    cli(replica_set, "migrate", "shop", "--to", 2, "--cluster-by", "firm")
    assert formats(replica_set.members, shop.invoices) == [2]
    cli(replica_set, "migrate", "--all", "--to", 1)
    assert formats(replica_set.members, shop.invoices) == [1]
    cli(replica_set, "migrate", "shop.unpaid", "--to", 1, code=1)


def test_a_member_that_the_leader_never_heard_from_holds_up_no_migration(make_set):
    replica_set = make_set(3)
    invoices = replica_set.client.shop.invoices
    ns = fill(invoices)
    down, *others = replica_set.members
    replica_set.kill_all()
    for member in others:
        member.start()
    reply = cli(replica_set, "migrate", ns, "--to", 2, "--cluster-by", "firm")
    assert reply["jobs"][0]["unreachable"] == [down.address]
    down.start()
    wait_until(lambda: formats(replica_set.members, invoices) == [2] * 3)


def test_members_are_added_removed_and_forced(make_set):
    replica_set = make_set(3)
    fill(replica_set.client.shop.invoices)
    successor = replica_set.followers()[0]
    cli(replica_set, "member", "step-down", "--to", successor.address)
    assert cli(replica_set, "status")["leader"] == successor.address

    def addresses():
        return {member["address"] for member in cli(replica_set, "status")["members"]}

    founders = addresses()
    new = replica_set.add_member()
    new.start()
    cli(replica_set, "member", "add", new.address)
    new.wait_until_serving()
    assert addresses() == founders | {new.address}
    cli(replica_set, "member", "remove", new.address)
    new.kill()
    replica_set.members.remove(new)
    assert addresses() == founders
    cli(replica_set, "member", "remove", new.address, code=1)

    survivor = replica_set.leader()
    force = ("member", "force", survivor.address, "--accept-data-loss")
    assert "still leads" in cli(replica_set, *force, code=1)["error"]
    for member in replica_set.followers():
        member.kill()
    wait_until(lambda: survivor.role() != "leader")
    assert cli(replica_set, "status", code=1)["leader"] is None
    cli(replica_set, *force)
    survivor.client.shop.invoices.insert_one({})
    assert survivor.client.shop.invoices.count_documents({}) == 2001


def test_a_forced_set_keeps_what_any_survivor_holds(make_set):
    replica_set = make_set(5)
    behind, ahead, *_ = replica_set.followers()
    behind.kill()
    fill(replica_set.client.shop.invoices)
    replica_set.wait_until_caught_up()
    replica_set.kill_together(set(replica_set.running()) - {ahead})
    behind.start()
    force = ("member", "force", behind.address, ahead.address, "--accept-data-loss")
    wait_until(lambda: "primary" not in ahead.hello())
    assert "is lost" in cli(replica_set, *force)["message"]
    assert replica_set.client.shop.invoices.count_documents({}) == 2000


def test_the_first_user_is_created_without_a_login_and_no_other(make_set, tmp_path):
    replica_set = make_set(1, ["--auth", *key_flags(tmp_path / "key")])
    secret = tmp_path / "password"
    secret.write_text("open-sesame\n")
    create = ("user", "create", "--new-password-file", secret)
    cli(replica_set, *create, "ops", "admin")
    assert "leader" in cli(replica_set, *create, "app", "read@shop", code=1)["error"]
    as_ops = ("--uri", replica_set.uri.replace("://", "://ops@"), "--password-file", secret)
    underway(*create, "app", "read@shop", *as_ops)
    shop = replica_set.new_client(username="app", password="open-sesame").shop
    assert shop.invoices.find_one() is None
    with refused(13):
        shop.invoices.insert_one({})


def test_status_shows_a_wiped_member_that_knows_no_user_yet(make_set, tmp_path):
    replica_set = make_locked_set(make_set, tmp_path, 3)
    wiped, down = replica_set.followers()
    leader = replica_set.leader()
    wiped.kill()
    down.kill()
    wait_until(lambda: leader.role() != "leader")
    wiped.wipe()
    wiped.start()
    stale_seed = f"@127.0.0.1:{replica_set.reserve_port()},"
    uri = root_uri(replica_set).replace("@", stale_seed)
    status = json.loads(underway("status", "--json", "--uri", uri, check=False).stdout)
    roles = {member["address"]: member["role"] for member in status["members"]}
    assert set(roles) == {member.address for member in replica_set.members}
    assert (roles[wiped.address], roles[down.address]) == ("recovering", "unreachable")


def test_login_over_tls_keeps_the_password_out_of_sight(make_set, tmp_path):
    replica_set = make_locked_set(make_set, tmp_path, 1)
    ns = fill(replica_set.client.shop.invoices)
    pem, password_file = replica_set.client_options["tlsCAFile"], tmp_path / "password"
    password = ROOT["password"]

    def uri(user, options=f"tlsCAFile={pem}"):
        return f"--uri=mongodb://{user}@{replica_set.members[0].address}/?{options}"

    password_file.write_text(f"{password}\r\n")
    underway("status", uri("root"), "--password-file", password_file)
    small = ("--documents=500", "--seconds=1", "--warm-up=0", "--sessions=4")
    underway("bench", uri("root"), *small, env={"UNDERWAY_PASSWORD": password})
    denied = underway("status", uri("root:wrong-guess"), check=False)
    assert denied.returncode == 1 and "wrong-guess" not in denied.stdout + denied.stderr
    assert (
        "certificate" in underway("status", uri(f"root:{password}", "tls=true"), check=False).stderr
    )

    command = [BINARY, "index", "create", ns, "firm", uri(f"root:{password}"), *map(str, SLOW)]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as waiting:
        first_line = waiting.stderr.readline()
        listing = Path(f"/proc/{waiting.pid}/cmdline").read_text()
        waiting.kill()
    assert first_line.startswith("Job ")
    assert "mongodb://root:" in listing and password not in listing


@pytest.mark.parametrize(
    "arguments",
    ["status URI", "status --url=URI", "fleet status --sets URI", "index list URI --json"],
)
def test_no_error_repeats_the_password_of_a_misplaced_uri(arguments):
    ports = Ports()
    closed = {"UNDERWAY_URI": f"mongodb://127.0.0.1:{ports.first}"}
    words = arguments.replace("URI", f"mongodb://ops:sesame@localhost:{ports.first}").split()
    result = underway(*words, check=False, env=closed)
    ports.release()
    assert result.returncode != 0 and "mongodb://ops:" in result.stderr
    assert "sesame" not in result.stdout + result.stderr


def test_a_file_that_cannot_be_used_is_a_failure_like_any_other(shared_set, tmp_path):
    (tmp_path / "file").touch()
    assert "Not a directory" in cli(shared_set, "backup", tmp_path / "file/saved", code=1)["error"]
    create = ("user", "create", "ops", "admin", "--new-password-file", tmp_path)
    assert "Is a directory" in cli(shared_set, *create, code=1)["error"]


@pytest.mark.parametrize("stop", [signal.SIGINT, signal.SIGTERM])
def test_dev_prints_its_uri_and_stops_on_a_signal(tmp_path, stop):
    ports = Ports(3)
    arguments = ["dev", "--dir", tmp_path, "--members", "3", "--port", str(ports.first)]
    with subprocess.Popen([BINARY, *arguments], stdout=subprocess.PIPE, text=True) as dev:
        try:
            uri = dev.stdout.readline().strip()
            assert uri.endswith("&heartbeatFrequencyMS=1000&connectTimeoutMS=2000")
            with pymongo.MongoClient(uri) as client:
                client.shop.invoices.insert_one({})
                assert len(client.admin.command("hello")["hosts"]) == 3
            assert "in use" in underway(*arguments, check=False).stderr
        finally:
            dev.send_signal(stop)
        assert dev.wait(TIMEOUT) == 0
    assert "no member answers" in underway("status", "--uri", uri, check=False).stderr
    arguments[arguments.index("3")] = "2"
    assert "another size" in underway(*arguments, check=False).stderr
    ports.release()


@pytest.mark.parametrize("command", ["dev", "demo"])
def test_a_local_set_refuses_tls(tmp_path, command):
    ports = Ports(3)
    arguments = [command, "--dir", tmp_path / "set", "--members", 3, "--port", ports.first]
    result = underway(*arguments, "--", *tls_flags(tmp_path / "member.pem"), check=False)
    assert result.returncode == 1 and "cannot use TLS" in result.stderr
    assert not (tmp_path / "set").exists()
    ports.release()


@pytest.mark.parametrize(
    "arguments",
    [
        "",
        "index",
        "index create a.b firm:2",
        "index create a.b firm:2 --dry-run",
        "index drop a.b *",
        "migrate --to 1",
        "migrate a.b --to 2",
        "migrate a.b --to 3",
        "jobs limit 1 -5",
        "member force 127.0.0.1:1",
        "bench --part 1",
        "serve --dir d --listen none --set s --members none --job-memory-mb 0",
        "serve --dir d --listen none --set s --members none --copy-rate-mb 0",
    ],
)
def test_a_wrong_command_line_exits_with_2(arguments):
    ports = Ports()
    closed = {"UNDERWAY_URI": f"mongodb://127.0.0.1:{ports.first}"}
    result = underway(*arguments.split(), check=False, env=closed)
    ports.release()
    assert result.returncode == 2 and "--help" in result.stderr
