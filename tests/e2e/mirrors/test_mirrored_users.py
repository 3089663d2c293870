"""A mirror gives no user more rights, and takes none that it did not give."""

import pytest
from locked_set import key_flags, make_locked_set, root_uri
from mongodb import SHELL, MongoSet


def on(database, role):
    return {"role": role, "db": database}


def users(members):
    return {each["user"]: each for each in members.client.admin.system.users.find()}


def secret(user):
    return user["credentials"]["SCRAM-SHA-256"]


def test_a_custom_role_does_not_become_underways_role_of_that_name(make_set, make_mirror):
    """KB1354"""
    source, target = make_set(1, kind=MongoSet), make_set(1, name="new")
    admin, roles = source.client.admin, ("admin", "archive", "readWriteDocuments")
    for role in roles:
        admin.command("createRole", role, privileges=[], roles=[])
        admin.command("createUser", role, pwd="x", roles=[role], mechanisms=["SCRAM-SHA-256"])
    result = make_mirror(source, target).command("check", check=False)
    assert result.returncode == 1
    for role in roles:
        assert f"{role}@admin is a custom role" in result.stdout


def test_a_change_of_a_user_does_not_log_it_out_of_the_target(make_set, make_mirror, tmp_path):
    """KB1274"""
    source, target = make_set(1, name="old"), make_locked_set(make_set, tmp_path, 1)
    source.client.shop.c.insert_one({})
    source.client.admin.command("createUser", "app", pwd="one", roles=[on("shop", "read")])
    mirror = make_mirror(source, target, uris=(source.uri, root_uri(target))).start().following()
    app = target.new_client(username="app", password="one").shop
    app.c.find_one()
    source.client.admin.command("updateUser", "app", pwd="two", roles=[on("shop", "readWrite")])
    mirror.finish()
    app.c.insert_one({})
    assert secret(users(target)["app"]) == secret(users(source)["app"])


@pytest.mark.parametrize("kind", [{}, {"kind": MongoSet}], ids=["underway", "mongodb"])
def test_the_way_back_of_a_database_spares_the_old_sets_users(make_set, make_mirror, kind):
    """KB1267"""
    old, new = make_set(1, name="old", **kind), make_set(1, name="new")
    old.client.shop.c.insert_one({})
    for name in ("app", "reports", "gone"):
        old.client.admin.command("createUser", name, pwd="one", roles=[on("shop", "read")])
    make_mirror(old, new, "--db", "shop").start().following().finish()
    both = [on("shop", "read"), on("crm", "read")]
    old.client.admin.command("updateUser", "app", pwd="two", roles=both)
    new.client.admin.command("updateUser", "reports", pwd="two", roles=both)
    new.client.admin.command("dropUser", "gone")
    before, back = users(old), make_mirror(new, old, "--db", "shop")
    assert "admin.app" in back.command("check", "--db", "shop").stdout
    back.start().following().finish()
    after = users(old)
    assert after.keys() == {"app", "reports"}
    assert after["app"] == before["app"]
    assert after["reports"]["roles"] == [on("shop", "read")]
    assert after["reports"]["userId"] == before["reports"]["userId"]
    assert secret(after["reports"]) == secret(users(new)["reports"])


def test_the_way_back_carries_users_beside_roles_that_mongodb_lacks(make_set, make_mirror):
    """KB1204"""
    old, new = make_set(1, kind=MongoSet), make_set(1, name="new")
    old.client.shop.c.insert_one({})
    for name in ("app", "gone"):
        old.client.admin.command("createUser", name, pwd="one", roles=[on("shop", "readWrite")])
    make_mirror(old, new).start().following().finish()
    admin = new.client.admin
    admin.command("createUser", "archiver", pwd="one", roles=["archive"])
    roles = [on("shop", "readWriteDocuments"), on("crm", "read")]
    admin.command("updateUser", "app", pwd="two", roles=roles)
    admin.command("dropUser", "gone")
    back = make_mirror(new, old)
    assert "admin.app without readWriteDocuments@shop" in back.command("check").stdout
    back.start().following().finish()
    roles = {name: user["roles"] for name, user in users(old).items()}
    assert roles == {"app": [on("crm", "read")], "archiver": []}
    old.new_client(username="app", password="two").crm.c.find_one()
    old.client.admin.command("dropUser", "app")  # KB1452
    make_mirror(old, new).start().following().finish()
    assert "app" not in users(new)


def test_a_user_that_is_made_again_is_another_in_the_target(make_set, make_mirror):
    """KB1451"""
    source, target = make_set(1, name="old"), make_set(1, name="new")
    source.client.shop.c.insert_one({})
    source.client.admin.command("createUser", "app", pwd="leaked", roles=[])
    mirror = make_mirror(source, target).start().following()
    mirror.stop()
    before = users(target)["app"]
    source.client.admin.command("dropUser", "app")
    source.client.admin.command("createUser", "app", pwd="new", roles=["root"])
    mirror.start().following().finish()
    assert users(target)["app"]["userId"] != before["userId"]


def test_root_mirrors_views_that_it_cannot_read_as_stored(make_set, make_mirror, tmp_path):
    """KB1450"""
    old = make_set(1, ["--keyFile", key_flags(tmp_path / "key")[1]], kind=MongoSet)
    new = make_set(1, name="new")
    old.new_client().admin.command("createUser", "root", pwd="x", roles=["root"])
    old.client_options |= SHELL | {"username": "root", "password": "x"}
    uris = (old.uri.replace("://", "://root:x@"), new.uri)
    for name in ("shop", "crm"):
        old.client[name].c.insert_one({})
        old.client[name].create_collection("view", viewOn="c")
    old.client.crm.view.drop()
    make_mirror(old, new, uris=uris).start().following().finish()
    make_mirror(new, old, uris=uris[::-1]).start().following().finish()
    assert old.client.shop.view.find_one() == new.client.shop.view.find_one() is not None


@pytest.mark.parametrize(
    ("kind", "flags", "role"),
    [({}, ["--db", "shop"], "readWrite"), ({"kind": MongoSet}, [], "readWriteDocuments")],
    ids=["underway", "mongodb"],
)
def test_a_second_move_takes_no_role_on_the_targets_data(make_set, make_mirror, kind, flags, role):
    """KB1539"""
    old, new = make_set(1, name="old", **kind), make_set(1, name="new")
    old.client.shop.c.insert_one({})
    new.client.payroll.c.insert_one({})
    old.client.admin.command("createUser", "app", pwd="x", roles=[on("shop", "read")])
    make_mirror(old, new, *flags).start().following().finish()
    new.client.admin.command("grantRolesToUser", "app", roles=[on("payroll", role)])
    before = users(new)
    make_mirror(new, old, *flags).start().following().finish()
    again = make_mirror(old, new, *flags).start().following()
    again.finish()
    assert users(new) == before
    assert "admin.app" in again.log()


@pytest.fixture
def locked_mongodb(make_set, tmp_path):
    """Gives a set whose client is root, and its URI."""
    members = make_set(1, ["--keyFile", key_flags(tmp_path / "key")[1]], kind=MongoSet)
    members.new_client().admin.command("createUser", "root", pwd="x", roles=["root"])
    members.client_options |= SHELL | {"username": "root", "password": "x"}
    members.client.shop.c.insert_one({})
    members.client.shop.create_collection("view", viewOn="c")
    return members, members.uri.replace("://", "://root:x@")


def test_a_count_of_views_that_a_kill_left_wrong_stops_no_mirror(
    locked_mongodb, make_set, make_mirror
):
    """KB1533"""
    (old, uri), new = locked_mongodb, make_set(1, name="new")
    shop, member = old.client.shop, old.members[0]
    old.client.admin.command("fsync")
    shop.view.drop()
    member.kill()
    member.start()
    old.wait_until_healthy()
    make_mirror(old, new, uris=(uri, new.uri)).start().following().finish()
    assert new.client.shop.list_collection_names() == ["c"]


def test_root_mirrors_the_views_that_mongodb_has_forgotten(locked_mongodb, make_set, make_mirror):
    """KB1268"""
    (old, uri), new = locked_mongodb, make_set(1, name="new")
    admin, shop = old.client.admin, old.client.shop
    admin.command("createUser", "app", pwd="x", roles=[on("shop", "dbOwner")])
    admin.command({"setUserWriteBlockMode": 1, "global": True})
    old.new_client(username="app").shop.command("dropDatabase", check=False)
    admin.command({"setUserWriteBlockMode": 1, "global": False})
    shop.create_collection("later", viewOn="c")
    assert "view" not in shop.list_collection_names()
    make_mirror(old, new, "--no-users", uris=(uri, new.uri)).start().following().finish()
    assert sorted(new.client.shop.list_collection_names()) == ["c", "later", "view"]
