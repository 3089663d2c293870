"""A member that is left without a leader knows all that its log holds."""

import pytest
from harness import underway, wait_until
from locked_set import create_first_user, key_flags, make_locked_set, root_uri
from pymongo.errors import PyMongoError


def logs_in(member, user, password):
    with member.new_client(username=user, password=password) as client:
        try:
            return client.admin.command("replSetGetStatus")["ok"] == 1
        except PyMongoError:
            return False


def locked_set(make_set, tmp_path, *users):
    members = make_set(3, flags=["--auth", *key_flags(tmp_path / "key")])
    create_first_user(members, "ops", "old", "root")
    client = members.new_client(username="ops", password="old", w=3)
    for user in users:
        client.admin.command("createUser", user, pwd="old", roles=["root"], writeConcern={"w": 3})
    return members, client


def test_logins_and_backups_after_a_power_cut(make_set, tmp_path):
    members, client = locked_set(make_set, tmp_path, "dropped", "changed", "demoted")
    survivor = members.followers()[0]
    survivor.stop()  # Its tables then hold the users as they are now.
    survivor.start()
    client.shop.c.insert_many([{"_id": i} for i in range(100)])
    for change in (
        {"dropUser": "dropped"},
        {"updateUser": "changed", "pwd": "new"},
        {"updateUser": "demoted", "roles": ["readAnyDatabase"]},
        {"createUser": "added", "pwd": "new", "roles": ["root"]},
    ):
        client.admin.command(change | {"writeConcern": {"w": 3}})
    members.kill_all()
    survivor.clear_mark()
    survivor.start()

    logins = [(user, word) for user in ("dropped", "changed", "added") for word in ("old", "new")]
    accepted = [login for login in logins if logs_in(survivor, *login)]
    assert accepted == [("changed", "new"), ("added", "new")]
    with pytest.raises(PyMongoError, match="not authorized"):
        survivor.new_client(username="demoted", password="old").admin.command("openCheckpoint")

    uri = f"mongodb://added:new@{survivor.address}/"
    backup = ("backup", tmp_path / "backup", "--from", survivor.address, "--uri", uri)
    assert "--key-file" in underway(*backup, check=False).stderr
    saved = underway(*backup, "--key-file", tmp_path / "key")
    assert "no leader" in saved.stdout
    restored = make_set(1, start=False)
    underway("restore", tmp_path / "backup", "--dir", restored.members[0].dir)
    assert restored.start().client.shop.c.count_documents({}) == 100
    users = restored.client.admin.command("usersInfo")["users"]
    assert sorted(user["user"] for user in users) == ["added", "changed", "demoted", "ops"]


def test_a_login_by_a_replaced_password_ends_when_the_member_learns_of_it(make_set, tmp_path):
    members, client = locked_set(make_set, tmp_path, "clerk")
    late, other = members.followers()
    leader = members.leader()
    late.stop()
    client.admin.command("updateUser", "clerk", pwd="new")
    other.stop()
    leader.stop()
    late.start()
    # The connection must last, and a member that has caught up has PyMongo replace its own.
    options = {"maxPoolSize": 1, "connect": False, "appName": "stale"}
    stale = late.new_client(username="clerk", password="old", **options).admin
    stale.client.options.pool_options.metadata["driver"]["name"] = "another"

    def logged_in():
        return stale.command("connectionStatus")["authInfo"]["authenticatedUsers"]

    assert logged_in()
    members.start()
    wait_until(lambda: not logged_in(), "the login to end")


def test_an_administrator_dropped_while_a_member_was_down_cannot_take_it_over(make_set, tmp_path):
    members, client = locked_set(make_set, tmp_path, "dropped")
    survivor = members.followers()[0]
    survivor.stop()
    client.admin.command("dropUser", "dropped")
    members.kill_all()
    survivor.start()

    def run(user, *command):
        uri = f"mongodb://{user}:old@{survivor.address}/"
        return underway(*command, "--uri", uri, check=False)

    force = ("member", "force", survivor.address, "--accept-data-loss")
    for command in (force, ("backup", tmp_path / "backup", "--from", survivor.address)):
        assert "--key-file" in run("dropped", *command).stderr
        assert (
            "not this member's key" in run("dropped", *command, *key_flags(tmp_path / "x")).stderr
        )
    assert survivor.role() is None
    assert run("ops", *force, "--key-file", tmp_path / "key").returncode == 0


def test_a_force_may_name_an_empty_member_first(make_set, tmp_path):
    members = make_locked_set(make_set, tmp_path, 3)
    members.new_client(w=3).shop.c.insert_one({"_id": "kept"})
    members.members[2].stop()  # So that its store has the user.
    members.kill_all()
    for member in members.members:
        if member.index < 2:
            member.wipe()
        member.start()
    named = [member.address for member in members.members]
    flags = ["--accept-data-loss", "--key-file", tmp_path / "key", "--uri", root_uri(members)]
    underway("member", "force", *named, *flags)
    assert wait_until(members.client.shop.c.find_one) == {"_id": "kept"}
