"""What mongodump and mongorestore ask of a set, so that a dump leaves nothing out."""

import base64
import hashlib
import hmac
import uuid

import pytest
from bson import Binary
from hammer import Hammer
from harness import BINARY, wait_until
from locked_set import make_locked_set
from mongodb import MongoSet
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


OF_MONGODB = dumped("admin", "any", "any")["credentials"] | {"SCRAM-SHA-1": {}}


VOUCHED_FOR = "tempusers_of_underway"
OF_0_6_0 = {"userId": Binary(bytes(16), 4)}


def restore(client, users, staging="tempusers", **options):
    staged = client.admin[staging]
    staged.drop()
    staged.insert_many(users)
    client.admin.command("_mergeAuthzCollections", tempUsersCollection=staged.full_name, **options)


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
        ({"roles": [{"role": "auditor", "db": "admin"}]}, "auditor"),
        ({"customData": {"photo": "x" * 5000}}, "4 KiB"),
        ({"authenticationRestrictions": [{"clientSource": ["127.0.0.2"]}]}, "Restrictions"),
        ({"credentials": {"SCRAM-SHA-1": {}}}, "SCRAM-SHA-256"),
        ({"user": ""}, "name"),
        ({"roles": [{"role": "admin", "db": "admin"}], "credentials": OF_MONGODB}, "custom role"),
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
    assert list(writer.admin.list_collections(filter=named))  # So that its dump fails. KB725
    assert list(db.client.admin.list_collections(filter=named))
    with refused(naming="usersInfo"):
        db.client.admin.system.users.delete_many({})


@pytest.mark.parametrize("name", ["tempusers", "temproles", "underway_mirror"])
def test_lesser_roles_reach_no_collection_that_the_system_trusts(shared_set, db, name):
    """KB1355"""
    roles = [{"role": "readWriteAnyDatabase", "db": "admin"}]
    db.command("createUser", "app", pwd="one", roles=roles)
    app = shared_set.new_client(username="app", password="one", authSource=db.name)
    admin, root = app.admin, db.client.admin
    root[name].drop()
    root[name].insert_one({"_id": "secret"})
    root.create_collection("inner", viewOn=name)
    root.create_collection("outer", viewOn="own", pipeline=[{"$unionWith": "inner"}])
    admin.own.insert_one({})
    into = {"db": "admin", "coll": name}
    for attempt in (
        admin[name].find_one,
        admin.outer.find_one,
        admin[name].drop,
        lambda: admin[name].insert_one({}),
        lambda: admin[name].find_one_and_delete({}),
        lambda: admin[name].create_index("at", expireAfterSeconds=0),
        lambda: admin.command("explain", {"find": name}),
        lambda: admin.own.aggregate([{"$unionWith": name}]),
        lambda: admin.own.aggregate([{"$unionWith": name}, {"$out": "copy"}]),
        lambda: admin.own.aggregate([{"$lookup": {"from": "inner", "pipeline": [], "as": "a"}}]),
        lambda: admin.create_collection("view", viewOn=name),
        lambda: app[db.name].c.aggregate([{"$out": into}]),
        lambda: app[db.name].c.aggregate([{"$merge": {"into": into}}]),
        lambda: admin.own.rename(name, dropTarget=True),
        lambda: admin[name].rename("mine"),
    ):
        with refused(13):
            attempt()
    app.watch([{"$match": {"ns.coll": name}}]).close()  # KB1453
    assert name not in admin.list_collection_names()
    assert list(root[name].find()) == [{"_id": "secret"}]
    for each in (name, "inner", "outer", "own"):
        root[each].drop()
    db.command("dropUser", "app")


def test_users_are_not_taken_from_an_ordinary_collection(db):
    with refused(73, "lesser roles"):
        db.client.admin.command("_mergeAuthzCollections", tempUsersCollection="admin.any", db="")


def test_a_restore_that_changes_its_own_user_changes_all(make_set, tmp_path):
    """KB1368"""
    client = make_locked_set(make_set, tmp_path, 1).client
    client.admin.command("createUser", "later", pwd="one", roles=[])
    client.admin.command("createUser", "zzz", pwd="one", roles=[])
    own = client.admin.system.users.find_one({"user": "root"}, {"userId": 0})
    client.admin.command("grantRolesToUser", "root", roles=["backup"])
    dump = [dumped("admin", "billing", "two"), own]
    restore(client, dump, db="", drop=True)
    assert users_of(client.admin) == dump


@pytest.mark.parametrize("other_staged", [False, True])
def test_a_restore_whose_staged_users_are_gone_changes_none(db, other_staged):
    """KB1369"""
    admin, present = db.client.admin, [dumped(db.name, "a", "one")]
    restore(db.client, present, db=db.name)
    admin.tempusers.insert_one(dumped(db.name, "b", "two"))
    admin.tempusers.drop()
    if other_staged:
        restore(db.client, [dumped("rival", "c", "three")], db="rival")
        db.client.rival.command("dropUser", "c")
    merge = {"_mergeAuthzCollections": 1, "tempUsersCollection": "admin.tempusers"}
    with refused(117, "another restore"):
        admin.command(merge, db=db.name, drop=True)
    with refused(117, "another restore"):  # Nothing shows that this dump has no users.
        admin.command(merge, db=db.name, drop=True)
    assert users_of(db) == present
    db.command("dropUser", "a")


def test_a_dump_with_no_users_replaces_the_present_ones(shared_set, db):
    restore(db.client, [dumped(db.name, "a", "one")], db=db.name)
    db.client.admin.tempusers.drop()
    admin = shared_set.new_client(maxPoolSize=1).admin
    admin.list_collection_names()  # As mongorestore does before it stages anything.
    merge = {"_mergeAuthzCollections": 1, "db": db.name, "drop": True}
    admin.command(merge, tempUsersCollection="", tempRolesCollection="admin.temproles")
    assert len(users_of(db)) == 1
    admin.command(merge, tempUsersCollection="admin.tempusers")
    assert users_of(db) == []


def test_no_snapshot_has_a_part_of_a_restores_users(make_set):
    """KB1368. So neither has the log that a failover cuts off."""
    client = make_set(1).client
    first, second = ([dumped("shop", f"{name}{n}", "one") for n in range(30)] for name in "ab")
    restore(client, first, db="")
    seen = set()
    with Hammer(lambda: seen.add(client.admin.command("count", "system.users")["n"]), threads=2):
        wait_until(lambda: seen, "a first count")
        for users in (second, first, second):
            restore(client, users, db="", drop=True)
    assert seen == {30}


def test_a_dumped_custom_role_named_admin_is_refused_without_sha_1(make_set, db):
    """KB1354"""
    source = make_set(1, kind=MongoSet).client
    source.admin.command("createRole", "admin", privileges=[], roles=[])
    user = {"pwd": "x", "roles": [{"role": "admin", "db": "admin"}]}
    source[db.name].command("createUser", "app", mechanisms=["SCRAM-SHA-256"], **user)
    with refused(31, "custom role"):
        restore(db.client, source.admin.system.users.find(), db=db.name)
    assert users_of(db) == []


@pytest.mark.parametrize("whole", [False, True])
def test_it_is_also_refused_if_the_dumps_roles_are_left_out(db, whole):
    """KB1641"""
    user = dumped(db.name, "a", "one", "admin") | {"userId": Binary.from_uuid(uuid.uuid4())}
    with refused(31, "custom role"):
        restore(db.client, [user], db="" if whole else db.name, tempRolesCollection="")
    assert users_of(db) == []


def test_one_user_of_an_earlier_release_does_not_speak_for_the_others_in_its_dump(db):
    """KB1728"""
    alike = dumped(db.name, "a", "one", "admin") | {"userId": Binary.from_uuid(uuid.uuid4())}
    unlike = dumped(db.name, "b", "two") | {"userId": Binary(bytes(16), 4)}
    with refused(31, "custom role"):
        restore(db.client, [alike, unlike], db="", tempRolesCollection="")
    assert users_of(db) == []


def test_an_id_of_0_6_0_proves_nothing_in_a_dump_of_one_database(db):
    """KB1354"""
    user = dumped(db.name, "a", "one") | {"roles": [{"role": "admin", "db": "admin"}]} | OF_0_6_0
    with refused(31, "custom role"):
        restore(db.client, [user], db=db.name, tempRolesCollection="admin.temproles")
    assert users_of(db) == []


@pytest.mark.parametrize("marked", [False, True])
def test_one_user_of_mongodb_shows_that_the_whole_dump_is_mongodbs(db, marked):
    """KB1354"""
    moved = dumped(db.name, "a", "one", "admin")
    moved |= {"underwayRoles": moved["roles"]} if marked else OF_0_6_0
    native = dumped(db.name, "b", "two") | {"credentials": OF_MONGODB}
    with refused(31, "custom role"):
        restore(db.client, [moved, native], db="")
    assert users_of(db) == []
    restore(db.client, [moved], db="")
    db.command("dropUser", "a")


def test_an_operator_can_vouch_for_a_user_that_looks_like_mongodbs(db):
    """KB1696"""
    user = dumped(db.name, "a", "one", "admin") | {"userId": Binary.from_uuid(uuid.uuid4())}
    with refused(31, f"--tempUsersColl={VOUCHED_FOR}"):
        restore(db.client, [user], db="")
    with refused(31, "is a custom role"):
        restore(db.client, [user | {"credentials": OF_MONGODB}], VOUCHED_FOR, db="")
    restore(db.client, [user], VOUCHED_FOR, db="")
    assert [each["roles"] for each in users_of(db)] == [user["roles"]]
    db.command("dropUser", "a")


def test_a_user_of_0_6_0_that_a_dump_moved_to_mongodb_is_judged_as_mongodbs(
    make_set, db, release_0_6_0
):
    """KB1354"""
    first = make_set(1, start=False)
    [member] = first.members
    member.binary = release_0_6_0
    for name in "abcdefgh":  # One in 64 has an id like MongoDB's.
        first.start().client[db.name].command("createUser", name, pwd="x", roles=[])
    member.stop()
    member.binary = BINARY
    mongodb = make_set(1, kind=MongoSet).client
    restore(mongodb, first.start().client.admin.system.users.find(), db=db.name)
    mongodb.admin.command("createRole", "admin", privileges=[], roles=[])
    for name in "abcdefgh":
        mongodb[db.name].command("grantRolesToUser", name, roles=[{"role": "admin", "db": "admin"}])
        with refused(31, "custom role"):
            restore(db.client, mongodb.admin.system.users.find({"user": name}), db=db.name)


@pytest.mark.parametrize("own", ["readWriteDocuments", "admin"])
def test_a_dumps_mark_speaks_for_no_role_that_the_user_got_in_mongodb(make_set, db, own):
    """KB1753"""
    db.command("createUser", "a", pwd="x", roles=[own])
    mongodb = make_set(1, kind=MongoSet).client
    restore(mongodb, db.client.admin.system.users.find({"db": db.name}), db=db.name)
    db.command("dropUser", "a")
    mongodb.admin.command("createRole", "admin", privileges=[], roles=[])
    mongodb[db.name].command("updateUser", "a", roles=[{"role": "admin", "db": "admin"}])
    with refused(31, "custom role"):
        restore(db.client, mongodb.admin.system.users.find(), db=db.name)
    assert users_of(db) == []


def test_custom_data_and_built_in_roles_that_underway_lacks_are_kept(shared_set, db):
    """KB763"""
    plain = dumped(db.name, "a", "one")
    lacked = [{"role": "hostManager", "db": "admin"}, {"role": "userAdmin", "db": db.name}]
    extras = {"inactiveRoles": lacked, "customData": {"team": "billing"}}
    user = plain | {"roles": plain["roles"] + lacked, "customData": extras["customData"]}
    for dump in (user, plain | extras):
        restore(db.client, [dump], db=db.name, drop=True)
        assert users_of(db) == [plain | extras]
    mine = shared_set.new_client(username="a", password="one", authSource=db.name)[db.name]
    assert mine.c.find_one() is None
    with refused(13):
        mine.command("createUser", "b", pwd="two", roles=[])
    db.command("updateUser", "a", pwd="two")
    [info] = db.command("usersInfo")["users"]
    assert extras.items() <= info.items() and info["roles"] == plain["roles"]
    db.command("dropUser", "a")


def test_own_roles_come_back_from_a_dump_of_one_database(db):
    roles = [{"role": "archive", "db": "admin"}]
    db.command("createUser", "app", pwd="one", roles=roles)
    of_0_6_0 = dumped(db.name, "old", "two") | {"roles": roles, "userId": Binary(bytes(16), 4)}
    dump = [db.client.admin.system.users.find_one({"db": db.name}), of_0_6_0]
    db.command("dropUser", "app")
    restore(db.client, dump[:1], db=db.name)
    restore(db.client, dump, VOUCHED_FOR, db=db.name)
    assert [user["roles"] for user in users_of(db)] == [roles, roles]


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
