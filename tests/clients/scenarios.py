"""Stock drivers, the shell and the database tools, each on an open and on a locked set.

run.sh installs them and runs this file, whose name keeps it out of `make test`.
"""

import contextlib
import datetime
import json
import os
import subprocess
import sys
from pathlib import Path

import pytest
from bson import Binary, Decimal128, Int64
from harness import TIMEOUT
from known_bugs import known_bug
from locked_set import make_locked_set, root_uri
from nemesis import Network
from old_volumes import direct_uri, old_member

HERE = Path(__file__).parent
# mongosh must contact nothing but the set.
SHELL_SETTINGS = {
    "enableTelemetry": False,
    "telemetryEndpoint": "",
    "updateURL": "",
    "snippetIndexSourceURLs": "",
    "snippetAutoload": False,
}


@pytest.fixture(params=["open", "locked"])
def members(request, make_set, tmp_path):
    replica_set = make_set(3) if request.param == "open" else make_locked_set(make_set, tmp_path, 3)
    replica_set.full_uri = replica_set.uri if request.param == "open" else root_uri(replica_set)
    return replica_set


def run(*command, **options):
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT, **options)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


@pytest.mark.parametrize(
    "command",
    [(sys.executable, "with_pymongo.py"), ("node", "with_driver.js"), ("node", "with_mongoose.js")],
    ids=["pymongo", "node", "mongoose"],
)
def test_invoicing_across_a_killed_primary(members, command):
    environment = os.environ | {"URI": members.full_uri}
    with subprocess.Popen(command, cwd=HERE, env=environment, stdout=subprocess.PIPE) as client:
        try:
            assert client.stdout.readline() == b"under way\n"
            members.leader().kill()
            assert client.wait(TIMEOUT) == 0
        finally:
            client.kill()
    assert members.client.shop.command("validate", "invoices")["valid"]


def test_a_web_application_with_transactions_and_sessions_that_expire(members):
    run("node", HERE / "web_app.js", env=os.environ | {"URI": members.full_uri})
    assert members.client.shop.sessions.index_information()["expires_1"]["expireAfterSeconds"] == 0


def test_parallel_calls_and_follower_reads_in_node(members):
    run("node", HERE / "in_parallel.js", env=os.environ | {"URI": members.full_uri})


def test_a_follower_that_is_cut_off_answers_only_direct_node_clients(make_set):
    members = make_set(3, start=False)
    with contextlib.closing(Network(members, seed=1)) as network:
        members.start().client.shop.stock.insert_one({"_id": 0, "sold": 0})
        members.wait_until_caught_up()
        follower = members.followers()[0]
        environment = os.environ | {"URI": members.uri, "CUT_OFF": follower.address}
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        command = ("node", HERE / "on_cut_off_follower.js")
        with subprocess.Popen(command, env=environment, **pipes) as client:
            try:
                assert client.stdout.readline() == b"connected\n"
                network.cut([follower], members.members)
                network.cut(members.members, [follower])
                client.communicate(b"cut off\n", TIMEOUT)
                assert client.returncode == 0
            finally:
                client.kill()


@known_bug("KB382", "the Node.js driver does not run transactions again after a leader's crash")
def test_node_transactions_outlast_a_crash(make_set):
    members = make_set(1)
    member = members.leader()
    command = ("node", HERE / "driver_faults.js", "crash", members.uri, str(member.process.pid))
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as client:
        try:
            member.wait_for_exit()
            member.start()
            assert client.communicate(timeout=TIMEOUT)[0] == "succeeded"
        finally:
            client.kill()


@known_bug("KB383", "the Node.js driver never ends a large write that it was sending to a leader")
def test_a_large_node_write_outlasts_a_freeze(make_set):
    members = make_set(1)
    pid = str(members.leader().process.pid)
    assert run("node", HERE / "driver_faults.js", "freeze", members.uri, pid) == "succeeded"


@known_bug("KB1200", "the Node.js watch() returns before its stream is open")
def test_a_node_stream_has_the_write_that_follows_watch(make_set):
    assert run("node", HERE / "driver_faults.js", "watch", make_set(1).uri) == "succeeded"


NO_SNAPSHOT = known_bug("KB443", "a Node.js client with a read concern asks for no snapshot")


@pytest.mark.parametrize(
    "options", ["", pytest.param("&readConcernLevel=majority", marks=NO_SNAPSHOT)]
)
def test_a_node_snapshot_session_sees_one_snapshot(make_set, options):
    uri = make_set(1).uri + options
    assert run("node", HERE / "driver_faults.js", "report", uri) == "succeeded"


@pytest.mark.parametrize("case", ["late branch", "first reads", "read concern"])
def test_a_sound_node_program_sends_the_same_commands_as_one_that_meets_a_bug(make_set, case):
    run("node", HERE / "lookalikes.js", case, make_set(1).uri)


def test_a_node_client_of_a_namesake_sends_what_the_sets_own_client_does(make_set):
    ours, theirs = make_set(1), make_set(1, start=False)
    lost, heir = ours.leader(), theirs.members[0]
    command = ("node", HERE / "lookalikes.js", "namesake", ours.uri)
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as client:
        try:
            assert client.stdout.readline() == b"connected\n"
            lost.kill()
            lost.clear_mark()
            heir.port, heir.address = lost.port, lost.address
            theirs.start()
            client.communicate(b"replaced\n", TIMEOUT)
            assert client.returncode == 0
        finally:
            client.kill()


def test_invoicing_and_operating_in_mongosh(members, tmp_path):
    settings = tmp_path / ".mongodb" / "mongosh" / "config"
    settings.parent.mkdir(parents=True)
    settings.write_text(json.dumps(SHELL_SETTINGS))
    script = ("--quiet", "--norc", "--file", HERE / "with_mongosh.js")
    run("mongosh", members.full_uri, *script, env=os.environ | {"HOME": str(tmp_path)})
    assert members.client.shop.invoices.count_documents({"status": "paid"}) == 60


@pytest.fixture
def invoices(members):
    members.client.shop.invoices.insert_many(
        {
            "number": Int64(number),
            "firm": f"Zürich → {number % 7}",
            "total": Decimal128(f"{number}.10"),
            "issued": datetime.datetime(2026, 1, 1) + datetime.timedelta(hours=number),
            "scan": Binary(os.urandom(4000), 0x80),
        }
        for number in range(6000)  # More than one batch holds.
    )
    return members.client.shop.invoices


def digest(collection):
    return collection.database.command("dbHash")["collections"][collection.name]


def test_dump_and_restore_keep_documents_and_indexes(members, invoices, tmp_path):
    invoices.create_index("number", unique=True)
    invoices.create_index(
        [("firm", 1), ("issued", -1)], partialFilterExpression={"number": {"$gt": 9}}
    )
    invoices.create_index(
        [("firm", 1), ("$**", "text")], weights={"memo": 3}, default_language="de"
    )
    before = digest(invoices), invoices.index_information()
    run("mongodump", "--uri", members.full_uri, "--out", tmp_path / "dump")
    invoices.delete_one({})
    run("mongorestore", "--uri", members.full_uri, "--drop", "--stopOnError", tmp_path / "dump")
    assert (digest(invoices), invoices.index_information()) == before


def test_dump_and_restore_keep_users_and_formats(members, tmp_path):
    shop = members.client.shop
    shop.command("create", "ledger", storageFormat=2, clusterBy="firm")
    shop.command("createUser", "clerk", pwd="first", roles=["read"])
    archive = ("--uri", members.full_uri, f"--archive={tmp_path}/archive")
    for dump, restore in [
        ((), ()),
        (("--db=shop", "--dumpDbUsersAndRoles"), ("--db=shop", "--restoreDbUsersAndRoles")),
    ]:
        run("mongodump", *archive, *dump)
        shop.command("dropUser", "clerk")
        shop.command("createUser", "later", pwd="second", roles=[])
        run("mongorestore", *archive, "--drop", "--stopOnError", *restore)
        assert [user["user"] for user in shop.command("usersInfo")["users"]] == ["clerk"]
        clerk = members.new_client(username="clerk", password="first", authSource="shop")
        assert next(clerk.shop.list_collections())["info"]["clusterBy"] == "firm"
        assert members.client.admin.list_collection_names() == []


def test_a_restore_of_a_dump_with_no_users_replaces_the_users(members, tmp_path):
    shop = members.client.shop
    shop.c.insert_one({})
    for place in (("--dir", tmp_path / "dump" / "shop"), (f"--archive={tmp_path}/archive",)):
        target = ("--out", tmp_path / "dump") if place[0] == "--dir" else place
        members.client.other.command("createUser", f"kept{len(place)}", pwd="first", roles=[])
        one_database = ("--uri", members.full_uri, "--db=shop")
        run("mongodump", *one_database, "--dumpDbUsersAndRoles", *target)
        shop.command("createUser", "later", pwd="second", roles=[])
        run("mongorestore", *one_database, "--restoreDbUsersAndRoles", "--drop", *place)
        assert shop.command("usersInfo")["users"] == []
    assert len(members.client.other.command("usersInfo")["users"]) == 2


def test_the_manuals_restore_keeps_indexes_and_invalid_documents(make_set, tmp_path):
    source, target = make_set(1), make_set(1)
    source.client.shop.c.insert_one({})
    source.client.shop.c.create_index("number", unique=True)
    source.client.shop.command("collMod", "c", validator={"number": 1})
    source.client.shop.command("createUser", "clerk", pwd="first", roles=["read"])
    run("mongodump", "--uri", source.uri, "--out", tmp_path / "dump")
    restore = ("mongorestore", "--uri", target.uri, "--stopOnError", tmp_path / "dump")
    run(*restore, "--bypassDocumentValidation", "--nsExclude=admin.system.*")
    assert target.client.shop.c.count_documents({}) == 1
    assert "number_1" in target.client.shop.c.index_information()
    assert not target.client.shop.command("usersInfo")["users"]
    run(*restore, "--nsInclude=admin.system.*")
    assert target.client.shop.command("usersInfo")["users"]


def test_a_dump_that_would_lack_an_old_collection_of_config_fails(make_set, tmp_path):
    """KB725"""
    member = old_member(make_set, "reserved", tmp_path).set.start().members[0]
    member.client.config.settings.drop()
    uri = direct_uri(member) + "&appName=nightly"
    command = ("mongodump", "--uri", uri, "--out", tmp_path / "dump")
    dump = subprocess.run(command, capture_output=True, timeout=TIMEOUT)
    assert dump.returncode != 0 and b"config.settings2" in dump.stderr
    run(*command, "--db=config")
    assert (tmp_path / "dump" / "config" / "settings2.bson").exists()
    member.client.admin.command("renameCollection", "config.settings2", to="shop.settings2")
    run(*command)
    assert (tmp_path / "dump" / "shop" / "settings2.bson").exists()


def test_a_dump_has_the_users_or_fails(make_set, tmp_path):
    """KB725"""
    members = make_locked_set(make_set, tmp_path, 1)
    members.client.admin.command("createUser", "reader", pwd="first", roles=["readAnyDatabase"])
    uri = "mongodb://reader:first@" + root_uri(members).partition("@")[2]
    dump = subprocess.run(("mongodump", "--uri", uri, "--out", tmp_path / "dump"), timeout=TIMEOUT)
    assert dump.returncode != 0 or (tmp_path / "dump" / "admin" / "system.users.bson").exists()


def test_dump_and_restore_keep_validators_and_views(members, tmp_path):
    shop = members.client.shop
    schema = {"$jsonSchema": {"required": ["firm"]}}
    shop.create_collection("c", validator=schema, validationLevel="moderate")
    shop.c.insert_many({"firm": firm} for firm in range(3))
    shop.create_collection("v", viewOn="c", pipeline=[{"$match": {"firm": 1}}])

    def contents():
        return {
            each["name"]: (each["options"], list(shop[each["name"]].find()))
            for each in shop.list_collections()
        }

    before = contents()
    run("mongodump", "--uri", members.full_uri, "--db", "shop", "--out", tmp_path / "dump")
    members.client.drop_database("shop")
    run("mongorestore", "--uri", members.full_uri, "--stopOnError", tmp_path / "dump")
    assert contents() == before


def test_dump_and_restore_keep_collations(members, tmp_path):
    shop = members.client.shop
    c = shop.create_collection("c", collation={"locale": "en", "strength": 2})
    c.insert_one({"_id": "a"})
    c.create_index("inherits", unique=True)
    c.create_index("exact", collation={"locale": "simple"})
    c.create_index("own", collation={"locale": "da", "strength": 2})
    shop.create_collection("v", viewOn="c", collation={"locale": "fr", "strength": 1})

    def contents():
        return c.options(), c.index_information(), shop.v.options(), shop.v.find_one({"_id": "Á"})

    before = contents()
    run("mongodump", "--uri", members.full_uri, "--db", "shop", "--out", tmp_path / "dump")
    for path in (tmp_path / "dump" / "shop").glob("*.metadata.json"):  # As MongoDB's are.
        path.write_text(path.read_text().replace('"locale"', '"version":"57.1","locale"'))
    members.client.drop_database("shop")
    run("mongorestore", "--uri", members.full_uri, "--stopOnError", tmp_path / "dump")
    assert contents() == before


def test_export_and_import_keep_documents(members, invoices, tmp_path):
    source = ("--uri", members.full_uri, "--db", "shop", "--collection")
    path = tmp_path / "invoices.json"
    run("mongoexport", *source, "invoices", "--jsonFormat", "canonical", "--out", path)
    for mode in ("insert", "upsert"):
        run("mongoimport", *source, "copy", "--stopOnError", "--mode", mode, path)
        assert digest(invoices.database.copy) == digest(invoices)


def test_mongostat_shows_every_member(members):
    command = (
        "mongostat",
        "--uri",
        members.full_uri,
        "--discover",
        "--json",
        f"--rowcount={TIMEOUT}",
    )
    with subprocess.Popen(command, stdout=subprocess.PIPE) as mongostat:
        try:
            # A member whose sample comes late has no role in that row.
            rows = (json.loads(line).values() for line in mongostat.stdout)
            roles = (sorted(member.get("repl", "") for member in row) for row in rows)
            assert ["PRI", "SEC", "SEC"] in roles
        finally:
            mongostat.kill()
