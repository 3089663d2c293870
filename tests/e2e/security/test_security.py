"""Users, roles, TLS, and what a member refuses to expose."""

import contextlib
import os
import stat
import uuid
from pathlib import Path

import pymongo
import pytest
from bson import Binary, Int64
from harness import underway
from locked_set import ROOT, create_first_user, key_flags, make_locked_set
from pymongo.errors import PyMongoError
from raw_wire import Raw, ask, message
from refusals import refused

PASSWORD = "a-password-to-look-for"
OPEN_COMMANDS = {
    *("hello", "isMaster", "ismaster", "ping", "buildInfo", "whatsmyuri"),
    *("saslStart", "saslContinue", "logout", "connectionStatus"),
    "createUser",  # For the first user only.
}
# In the order of the least role that may run them.
BY_ROLE = [
    ("read", {"splitIds": "c", "parts": 2}),
    ("read", {"find": "c"}),
    ("read", {"aggregate": "c", "pipeline": [], "cursor": {}}),
    ("read", {"explain": {"count": "c"}}),
    ("read", {"listCollections": 1}),
    ("read", {"validate": "c"}),
    ("read", {"count": "c"}),
    ("read", {"distinct": "c", "key": "a"}),
    ("read", {"listIndexes": "c"}),
    ("read", {"collStats": "c"}),
    ("read", {"dbStats": 1}),
    ("read", {"dbHash": 1}),
    ("read", {"findDuplicates": "c", "index": {"key": {"a": 1}}}),
    ("read", {"estimateJob": "c", "index": {"key": {"a": 1}}, "scan": True}),
    ("read", {"aggregate": "c", "pipeline": [{"$collStats": {}}], "cursor": {}}),
    ("read", {"aggregate": "c", "pipeline": [{"$indexStats": {}}], "cursor": {}}),
    ("read", {"aggregate": "c", "pipeline": [{"$unionWith": "d"}], "explain": True}),
    ("readWrite", {"create": "d"}),
    ("readWrite", {"update": "c", "updates": [{"q": {}, "u": {}}]}),
    ("readWrite", {"delete": "d", "deletes": [{"q": {}, "limit": 0}]}),
    ("readWrite", {"setIndexCommitQuorum": "c", "indexNames": []}),
    ("readWrite", {"dropIndexes": "c", "index": "*"}),
    ("readWrite", {"insert": "c", "documents": [{}]}),
    ("readWrite", {"findAndModify": "c", "remove": True}),
    ("readWrite", {"createIndexes": "c", "indexes": [{"key": {"a": 1}}]}),
    ("readWrite", {"drop": "d"}),
    ("admin", {"migrate": "c", "to": 1}),
    ("admin", {"createUser": "made", "pwd": PASSWORD, "roles": ["read"]}),
    ("admin", {"updateUser": "made", "roles": []}),
    ("admin", {"grantRolesToUser": "made", "roles": ["read"]}),
    ("admin", {"revokeRolesFromUser": "made", "roles": ["read"]}),
    ("admin", {"dropUser": "made"}),
    ("admin", {"collMod": "c"}),
    ("admin", {"pinSnapshot": 1}),
    ("admin", {"dropDatabase": 1}),
]
WHOLE_SET_COMMANDS = {
    *("replSetInitiate", "replSetReconfig", "replSetStepDown", "setDefaultFormat", "currentOp"),
    *("openCheckpoint", "readCheckpoint", "closeCheckpoint", "killAllSessions"),
    *("resumeExpiry", "readLog", "reportArchive"),
    *("setWriteBlock", "liftWriteBlock", "listWriteBlocks"),
    *("exportWriteResults", "importWriteResults"),
    "_mergeAuthzCollections",
}
# They show no documents, or only what the user owns or may read.
ANY_USER_COMMANDS = {
    *("listQueryShapes", "listFirms", "profile", "renameCollection", "rolesInfo"),
    *("commitTransaction", "abortTransaction", "killSessions"),
    *("getMore", "killCursors", "startSession", "refreshSessions", "endSessions", "killOp"),
    *("listDatabases", "listJobs", "controlJob", "usersInfo", "listCommands", "getLog"),
    *("getParameter", "serverStatus", "replSetGetStatus", "replSetGetConfig", "multiplex"),
}
ROLES = ["read", "readWrite", "admin"]


@pytest.fixture(scope="module")
def shared_set(make_module_set, tmp_path_factory):
    return make_locked_set(make_module_set, tmp_path_factory.mktemp("secrets"), 3)


@pytest.fixture
def log_in(shared_set, db):
    """log_in(ROLE...): the test's database, as a new user of it."""

    def make(*roles, name=None, **options):
        name = name or uuid.uuid4().hex
        db.command("createUser", name, pwd=PASSWORD, roles=roles)
        login = {"username": name, "password": PASSWORD, "authSource": db.name}
        return shared_set.new_client(**login, **options)[db.name]

    return make


def test_the_first_user_is_an_administrator_and_closes_the_door(make_set, tmp_path):
    members = make_set(1, ["--auth", *key_flags(tmp_path / "key")])
    member = members.leader()
    first = {"createUser": "root", "pwd": PASSWORD, "roles": ["admin"]}
    assert ask(member, {"find": "c"})["code"] == 13
    assert ask(member, first, "shop")["code"] == 13
    with refused(13, "the role admin"):
        create_first_user(members, "root", PASSWORD, "read")
    create_first_user(members, "root", PASSWORD)
    assert ask(member, first | {"createUser": "second"}, "admin")["code"] == 13
    admin = members.new_client(username="root", password=PASSWORD).admin
    with refused(20):
        admin.command("dropUser", "root")

    commands = admin.command("listCommands")["commands"]
    assert {name for name in commands if not commands[name]["requiresAuth"]} == OPEN_COMMANDS
    batches = {"insert": "documents", "update": "updates", "delete": "deletes"}
    for name in commands.keys() - OPEN_COMMANDS:
        body = {name: "c"} | ({batches[name]: [{}]} if name in batches else {})
        assert ask(member, body, "admin")["code"] == 13, name
    with Raw(member) as stranger:
        assert stranger.ask(message({"ping": "x" * 100_000, "$db": "admin"}))["code"] == 13
        assert stranger.command({"saslContinue": 1, "payload": b""})["code"] == 17
        assert stranger.command({"ping": 1})["ok"] == 1


@pytest.mark.parametrize("role", ROLES)
def test_a_role_allows_its_commands_in_its_database_only(db, log_in, role):
    db.c.insert_one({})
    mine = log_in(role)
    for needed, command in BY_ROLE:
        with refused(13):
            mine.client.elsewhere.command(command)
        if ROLES.index(needed) <= ROLES.index(role):
            assert mine.command(command)["ok"] == 1
        else:
            with refused(13):
                mine.command(command)
    for command in WHOLE_SET_COMMANDS:
        with refused(13):
            mine.client.admin.command(command)
    judged = {next(iter(command)) for _, command in BY_ROLE} | WHOLE_SET_COMMANDS
    commands = mine.command("listCommands")["commands"].keys()
    assert commands - judged - OPEN_COMMANDS == ANY_USER_COMMANDS


def test_no_pipeline_reaches_beyond_the_users_database(db, log_in):
    other = db.client[db.name + "_other"]
    for database in (other, db.client.admin):
        database.secrets.insert_one({})
    db.c.insert_one({})
    mine = log_in("read")
    assert not list(mine.d.aggregate([{"$unionWith": f"{other.name}.secrets"}]))
    elsewhere = {"db": other.name, "coll": "secrets"}
    for stage in (
        {"$lookup": {"from": elsewhere, "pipeline": [], "as": "found"}},
        {"$unionWith": elsewhere},
        {"$unionWith": {"coll": "c", "pipeline": [{"$currentOp": {"allUsers": True}}]}},
        {"$out": "copy"},
        {"$merge": "copy"},
    ):
        with pytest.raises(PyMongoError):
            list(mine.c.aggregate([stage]))
    with refused(115):
        mine.client.admin.aggregate([{"$currentOp": {}}, {"$unionWith": "secrets"}])


def test_listings_show_only_what_the_user_may_read(db, log_in):
    db.c.insert_one({})
    db.client.elsewhere.c.insert_one({})
    job = db.client.elsewhere.command("createIndexes", "c", indexes=[{"key": {db.name: 1}}])[
        "jobId"
    ]
    mine = log_in("readWrite", name="ann")
    assert mine.client.list_database_names() == [db.name]
    assert mine.client.admin.command("listJobs", all=True)["jobs"] == []
    with refused(13):
        mine.client.admin.command("controlJob", job, action="pause")
    (user,) = mine.command("usersInfo", {"forAllDBs": True})["users"]
    assert user["user"] == "ann" and "credentials" not in user


def test_query_shapes_show_only_what_the_user_may_read(db, log_in):
    other = db.client[db.name + "_other"]
    for database in (db, other):
        database.c.insert_one({})
        database.c.find_one({"a": 1})
    admin = log_in("read").client.admin
    assert {shape["ns"] for shape in admin.command("listQueryShapes")["shapes"]} == {db.c.full_name}
    assert admin.command("profile", 0, slowms=0, check=False)["code"] == 13


def test_an_administrator_of_one_database_gains_nothing_beyond_it(db, log_in):
    mine = log_in("admin", name="ann")
    everything = [{"role": "root", "db": "admin"}]
    db.command("createUser", "mighty", pwd=PASSWORD, roles=everything)
    for command in (
        {"createUser": "new", "pwd": PASSWORD, "roles": everything},
        {"grantRolesToUser": "ann", "roles": everything},
        {"updateUser": "ann", "roles": [{"role": "read", "db": "elsewhere"}]},
        {"updateUser": "mighty", "pwd": "mine-now"},
        {"dropUser": "mighty"},
    ):
        with refused(13):
            mine.command(command)


def test_a_change_to_a_user_holds_on_open_connections(db, log_in):
    db.c.insert_many({} for _ in range(10))
    mine = log_in("read", name="ann", maxPoolSize=1)
    cursor = mine.c.find(batch_size=1)
    next(cursor)
    db.command("revokeRolesFromUser", "ann", roles=["read"])
    with refused(13):
        next(cursor)
    db.command("grantRolesToUser", "ann", roles=["readWrite"])
    mine.c.insert_one({})
    db.command("dropUser", "ann")
    db.command("createUser", "ann", pwd="another", roles=["read"])
    with refused(13):
        mine.c.find_one()


def test_a_wrong_password_and_an_unknown_user_fail_alike_on_every_member(shared_set):
    for member in shared_set.members:
        for login in ({"password": PASSWORD}, {"username": PASSWORD}):
            with refused(18, "Authentication failed."):
                member.new_client(**login).admin.command("ping")
        assert member.new_client().admin.command("serverStatus")["ok"] == 1


def test_a_challenge_does_not_show_whether_its_user_exists(make_set, tmp_path):
    members = make_set(3, ["--auth", *key_flags(tmp_path / "key")])
    create_first_user(members, "root", PASSWORD)

    def salt(member, name, database):
        start = {"saslStart": 1, "mechanism": "SCRAM-SHA-256", "payload": b"n,,n=%s,r=x" % name}
        return ask(member, start, database)["payload"].split(b",")[1]

    for name in (b"root", b"nobody"):
        salts = {salt(member, name, "admin") for member in members.members}
        assert len(salts) == 1, name
        assert salt(members.members[0], name, "elsewhere") not in salts, name


def test_cursors_and_retries_belong_to_their_user(db, log_in):
    ann, bob = log_in("readWrite"), log_in("readWrite")
    with ann.client.start_session() as hers, bob.client.start_session() as his:
        his.session_id.update(hers.session_id)
        for user, session in ((ann, hers), (bob, his)):
            user.command("insert", "c", documents=[{}], txnNumber=Int64(7), session=session)
        assert db.c.count_documents({}) == 2
        cursor = ann.command("find", "c", batchSize=1, session=hers)["cursor"]["id"]
        with refused(13):
            bob.command("getMore", cursor, collection="c", session=his)
        assert bob.command("killCursors", "c", cursors=[cursor])["cursorsKilled"] == []
        bob.client.admin.command("endSessions", [hers.session_id])
        assert ann.command("getMore", cursor, collection="c", session=hers)["cursor"]["nextBatch"]


@pytest.mark.parametrize("in_transaction", [False, True])
def test_what_is_resent_after_its_user_was_made_again_runs_once(shared_set, db, in_transaction):
    login = {"username": "app", "password": PASSWORD, "authSource": db.name}
    session_id = {"id": Binary.from_uuid(uuid.uuid4())}
    number = {"txnNumber": Int64(7)} | ({"autocommit": False} if in_transaction else {})
    for resent in (False, True):
        db.command("createUser", "app", pwd=PASSWORD, roles=["readWrite"])
        with shared_set.new_client(**login) as app, app.start_session() as session:
            session.session_id.update(session_id)
            sent = number | {"session": session}
            if not (in_transaction and resent):
                start = {"startTransaction": True} if in_transaction else {}
                assert app[db.name].command("insert", "c", documents=[{}], **sent, **start)["n"]
            if in_transaction:
                assert app.admin.command("commitTransaction", check=False, **sent)["ok"]
        db.command("dropUser", "app")
    assert db.c.count_documents({}) == 1


def test_tls_carries_large_messages_and_admits_no_plain_client(shared_set, db):
    document = {"_id": 1, "data": os.urandom(15_000_000)}
    db.c.insert_one(document)
    assert db.c.find_one() == document
    assert ask(shared_set.leader(), {"ping": 1}) is None
    distrustful = pymongo.MongoClient(shared_set.uri, tls=True, serverSelectionTimeoutMS=2000)
    with distrustful, pytest.raises(PyMongoError):
        distrustful.admin.command("ping")


def test_secrets_stay_out_of_logs_and_files_stay_private(shared_set, log_in):
    log_in("read").c.find_one()
    with refused(18):
        shared_set.new_client(username=PASSWORD).admin.command("ping")
    flags = shared_set.members[0].flags
    key = Path(flags[flags.index("--key-file") + 1]).read_text().strip()
    for member in shared_set.members:
        paths = [member.dir, *member.dir.rglob("*")]
        texts = [member.log().encode(), " ".join(member.command_line()).encode()]
        with contextlib.suppress(FileNotFoundError):
            for path in paths:
                assert path.stat().st_mode & (stat.S_IRWXG | stat.S_IRWXO) == 0, path
                texts += [path.read_bytes()] if path.is_file() else []
        for secret in (PASSWORD, ROOT["password"], key):
            assert not any(secret.encode() in text for text in texts)


def test_a_member_does_not_listen_beyond_loopback_without_authentication(tmp_path):
    address = "0.0.0.0:1"
    line = [
        "serve",
        "--dir",
        tmp_path / "d",
        "--listen",
        address,
        "--set",
        "s",
        "--members",
        address,
    ]
    assert "--insecure" in underway(*line, check=False).stderr
    assert "--key-file" in underway(*line, "--auth", check=False).stderr
    assert not (tmp_path / "d").exists()
