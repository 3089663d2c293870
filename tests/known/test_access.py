"""Open bugs of logins, rights and the audit log."""

import socket
import time

import pytest
from harness import underway, wait_until
from known_bugs import known_bug, outcome
from locked_set import key_flags, make_locked_set


@pytest.fixture(scope="module")
def shared_set(make_module_set, tmp_path_factory):
    return make_locked_set(make_module_set, tmp_path_factory.mktemp("secrets"), 1)


def add_reader(db, name):
    """Returns the options with which a client logs in as that user."""
    db.command("createUser", name, pwd="secret", roles=["read"])
    return {"username": name, "password": "secret", "authSource": db.name}


@known_bug("KB1201", "a member without a leader admits dropped users")
def test_a_member_without_a_leader_stops_admitting_a_dropped_user(make_set, tmp_path):
    members = make_locked_set(make_set, tmp_path, 3)
    login = add_reader(members.client.shop, "leaver")
    late = members.followers()[0]
    wait_until(lambda: late.new_client(**login).shop.command("find", "c"), "the user's first login")
    late.stop()
    members.client.shop.command("dropUser", "leaver")
    members.kill_all()
    late.start()
    time.sleep(10)  # Longer than an election, through which logins may go on.
    admin = late.new_client(**login).admin
    assert outcome(lambda: admin.command("connectionStatus")["ok"]) != 1


@known_bug("KB1202", "with --auth and no certificate, a member listens beyond loopback")
def test_logins_without_tls_beyond_loopback_need_consent(make_set, tmp_path):
    [member] = make_set(1, ["--auth", *key_flags(tmp_path / "key")], start=False).members
    member.flags += ["--listen", f"0.0.0.0:{member.port}", "--advertise", member.address]
    # The port is taken, so a member that does try to listen fails, and exposes nothing.
    with socket.create_server(("127.0.0.1", member.port)):
        result = underway(*member.command_line()[1:], check=False)
    assert "--insecure" in result.stderr, result.stderr


@known_bug("KB1364", "the audit log misses users that a restore drops")
def test_the_audit_log_names_a_user_that_a_restore_drops(shared_set, db):
    [member], admin = shared_set.members, db.client.admin

    def log_up_to(marker):
        db.create_collection(marker)
        wait_until(lambda: marker in member.log(), "the audit line")
        return member.log().partition(marker)[0]

    add_reader(db, "dumped")
    admin.tempusers.insert_many(admin.system.users.find({"db": db.name}))
    add_reader(db, "latecomer")
    before = log_up_to("before_the_restore")
    admin.command(
        "_mergeAuthzCollections", tempUsersCollection="admin.tempusers", db=db.name, drop=True
    )
    assert not db.command("usersInfo", "latecomer")["users"]
    assert "latecomer" in log_up_to("after_the_restore").removeprefix(before)


@known_bug("KB1203", "failed logins are neither slowed nor limited")
def test_repeated_failed_logins_are_slowed_or_limited(shared_set, db):
    login = add_reader(db, "forgetful") | {"password": "mistyped"}

    def is_held_back():
        with shared_set.members[0].new_client(**login) as client:
            began = time.monotonic()
            answer = outcome(lambda: client.admin.command("ping"))
            return answer != "error 18" or time.monotonic() - began >= 1

    held_back = [is_held_back() for _ in range(40)]
    assert all(held_back[20:])
