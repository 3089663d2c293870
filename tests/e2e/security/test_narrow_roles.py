"""The roles for monitoring, for backups, and for writing without dropping."""

import uuid

import pytest
from harness import underway
from locked_set import make_locked_set, root_uri
from pymongo.errors import OperationFailure

GROUPS = {
    "monitor": [
        ("shop", {"collStats": "c"}),
        ("shop", {"dbStats": 1}),
        ("shop", "listCollections"),
    ],
    "read": [
        ("shop", {"find": "c"}),
        ("shop", {"aggregate": "c", "pipeline": [{"$changeStream": {}}], "cursor": {}}),
        ("shop", {"dbHash": 1}),
    ],
    "edit": [
        ("shop", {"insert": "c", "documents": [{}]}),
        ("shop", {"findAndModify": "c", "remove": True}),
    ],
    "copy": [("admin", "openCheckpoint")],
    "users": [("admin", {"find": "system.users"})],
    "more": [
        ("shop", {"drop": "c"}),
        ("shop", {"dropIndexes": "c", "index": "*"}),
        ("shop", {"createIndexes": "c", "indexes": [{"key": {"a": 1}, "expireAfterSeconds": 0}]}),
        ("admin", {"renameCollection": "shop.c", "to": "shop.d"}),
        ("shop", "dropDatabase"),
        ("admin", {"createUser": "u", "pwd": "p", "roles": []}),
        ("admin", "currentOp"),
    ],
}


@pytest.fixture(scope="module")
def members(make_module_set, tmp_path_factory):
    members = make_locked_set(make_module_set, tmp_path_factory.mktemp("secrets"), 1)
    members.client.shop.c.insert_one({})
    return members


def log_in(members, role, database):
    name = uuid.uuid4().hex
    roles = [{"role": role, "db": database}]
    members.client.admin.command("createUser", name, pwd="secret", roles=roles)
    return members.new_client(username=name, password="secret")


def may_run(client, database, command):
    try:
        return bool(client[database].command(command))
    except OperationFailure as error:
        if error.code != 13:
            raise
        return False


@pytest.mark.parametrize(
    ("role", "database", "allowed"),
    [
        ("clusterMonitor", "admin", {"monitor"}),
        ("archive", "admin", {"copy"}),
        ("backup", "admin", {"monitor", "read", "copy", "users"}),
        ("readWriteDocuments", "shop", {"monitor", "read", "edit"}),
    ],
)
def test_a_narrow_role_allows_its_own_commands_and_no_others(members, role, database, allowed):
    client = log_in(members, role, database)
    for group, commands in GROUPS.items():
        for command in commands:
            assert may_run(client, *command) == (group in allowed), command


@pytest.mark.parametrize("role", ["archive", "backup"])
def test_the_roles_for_backups_take_one(members, role, tmp_path):
    members.client.admin.command("createUser", role, pwd="secret", roles=[role])
    uri = f"mongodb://{role}:secret@" + root_uri(members).rpartition("@")[2]
    underway("backup", tmp_path / "backup", "--uri", uri)
    assert any((tmp_path / "backup" / "store").iterdir())


def test_a_user_who_only_writes_documents_commits_transactions(members):
    client = log_in(members, "readWriteDocuments", "shop")
    with client.start_session() as session, session.start_transaction():
        client.shop.c.insert_one({"_id": "committed"}, session=session)
    assert client.shop.c.delete_one({"_id": "committed"}).deleted_count == 1


def test_a_consumer_finds_its_privileges(members):
    client = log_in(members, "read", "shop")
    status = client.admin.command("connectionStatus", showPrivileges=True)["authInfo"]
    [privilege] = status["authenticatedUserPrivileges"]
    assert privilege["resource"] == {"db": "shop", "collection": ""}
    assert {"find", "changeStream", "insert"} - set(privilege["actions"]) == {"insert"}
    asked = [*status["authenticatedUserRoles"], "unknown"]
    [role] = client.admin.command("rolesInfo", asked, showPrivileges=True)["roles"]
    assert role["inheritedPrivileges"] == [privilege]
    assert client.shop.command("rolesInfo")["roles"] == []
    builtin = client.shop.command("rolesInfo", showBuiltinRoles=True)["roles"]
    assert {"read", "root"} - {each["role"] for each in builtin} == {"root"}


def test_a_user_who_may_start_a_statement_job_may_control_it(members):
    client = log_in(members, "readWriteDocuments", "shop")
    client.shop.c.insert_one({"_id": "marked"})
    client.shop.c.delete_many({"_id": "marked"}, comment="runAsJob")
    job = client.admin.command("listJobs", all=True)["jobs"][-1]
    with pytest.raises(OperationFailure, match="has ended"):
        client.admin.command("controlJob", job["id"], action="limit", docsPerSecond=1)
