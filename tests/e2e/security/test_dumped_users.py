"""What mongodump and mongorestore ask of a set, so that a dump leaves nothing out."""

import base64
import hashlib
import hmac

import pytest
from locked_set import make_locked_set
from refusals import refused


@pytest.fixture(scope="module")
def shared_set(make_module_set, tmp_path_factory):
    return make_locked_set(make_module_set, tmp_path_factory.mktemp("secrets"), 1)


def dumped(database, name, password, role="read"):
    """A user as MongoDB stores it."""
    salt = b"s" * 28
    key = hashlib.pbkdf2_hmac("sha256", password.encode(), salt, 15000)
    parts = {
        "salt": salt,
        "storedKey": hashlib.sha256(hmac.digest(key, b"Client Key", "sha256")).digest(),
        "serverKey": hmac.digest(key, b"Server Key", "sha256"),
    }
    secrets = {part: base64.b64encode(value).decode() for part, value in parts.items()}
    return {
        "_id": f"{database}.{name}",
        "user": name,
        "db": database,
        "credentials": {"SCRAM-SHA-256": {"iterationCount": 15000} | secrets},
        "roles": [{"role": role, "db": database}],
    }


def restore(client, users, **options):
    client.admin.tempusers.drop()
    client.admin.tempusers.insert_many(users)
    client.admin.command("_mergeAuthzCollections", tempUsersCollection="admin.tempusers", **options)


def users_of(db):
    return list(db.client.admin.system.users.find({"db": db.name}, {"userId": 0}, batch_size=1))


def test_restored_users_log_in_and_are_dumped_as_they_came(shared_set, db):
    first = [dumped(db.name, "a", "one"), dumped(db.name, "b", "two")]
    restore(db.client, [*first, dumped("other", "c", "three")], db=db.name)
    assert users_of(db) == first
    assert users_of(db.client.other) == []
    mine = shared_set.new_client(username="a", password="one", authSource=db.name)[db.name]
    assert mine.c.find_one() is None
    with refused(13):
        mine.c.insert_one({})

    second = [dumped(db.name, "b", "new", "readWrite"), dumped(db.name, "c", "three")]
    restore(db.client, second, db="")
    assert users_of(db) == [*first, second[1]]
    restore(db.client, second, db="", drop=True)
    assert users_of(db) == second
    assert db.client.admin.command("count", "system.users")["n"] == 3  # With the caller.


@pytest.mark.parametrize(
    ("change", "naming"),
    [
        ({"roles": [{"role": "hostManager", "db": "admin"}]}, "hostManager"),
        ({"authenticationRestrictions": [{"clientSource": ["127.0.0.2"]}]}, "Restrictions"),
        ({"credentials": {"SCRAM-SHA-1": {}}}, "SCRAM-SHA-256"),
        ({"user": ""}, "name"),
        ({"user": "root", "db": "admin"}, "demote"),
    ],
)
def test_one_user_that_cannot_be_kept_whole_stops_all(db, change, naming):
    users = [dumped(db.name, "a", "one"), dumped(db.name, "b", "two") | change]
    with refused(naming=naming):
        restore(db.client, users, db="", drop=True)
    assert users_of(db) == []


@pytest.mark.parametrize("part", [{"salt": "?"}, {"storedKey": "AAAA"}, {"iterationCount": 1}])
def test_a_malformed_credential_is_refused(db, part):
    user = dumped(db.name, "a", "one")
    user["credentials"]["SCRAM-SHA-256"] |= part
    with refused(2, "malformed"):
        restore(db.client, [user], db="")


def test_only_an_administrator_of_everything_reads_or_restores_users(shared_set, db):
    roles = [{"role": "readWriteAnyDatabase", "db": "admin"}, "admin"]
    db.command("createUser", "writer", pwd="one", roles=roles)
    writer = shared_set.new_client(username="writer", password="one", authSource=db.name)
    users = writer.admin.system.users
    for read in (users.find_one, users.estimated_document_count, lambda: users.aggregate([])):
        with refused(13):
            read()
    with refused(13):
        restore(writer, [dumped("admin", "more", "two", "root")], db="")
    named = {"name": "system.users"}
    assert not list(writer.admin.list_collections(filter=named))
    assert list(db.client.admin.list_collections(filter=named))
    with refused(naming="usersInfo"):
        db.client.admin.system.users.delete_many({})


@pytest.mark.parametrize("name", ["config", "local"])
def test_no_collection_is_made_where_dumps_do_not_look(shared_set, name):
    reserved = shared_set.client[name]
    for create in (
        lambda: reserved.create_collection("c"),
        lambda: reserved.c.insert_one({}),
        lambda: reserved.c.update_one({}, {"$set": {"a": 1}}, upsert=True),
        lambda: reserved.c.create_index("a"),
    ):
        with refused(73, "reserved"):
            create()
    assert reserved.list_collection_names() == []
