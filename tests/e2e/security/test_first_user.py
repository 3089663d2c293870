"""Who may create the first user of a locked set."""

import hmac
import os
import subprocess
import sys
from codecs import BOM_UTF8

import pytest
from harness import underway
from locked_set import ROOT, create_first_user, key_flags
from raw_wire import Raw
from relay import relay

NOBODY = 65534
FIRST = {"createUser": "ops", "pwd": "secret", "roles": ["admin"]}


@pytest.fixture
def members(make_set, tmp_path):
    return make_set(1, ["--auth", *key_flags(tmp_path / "key")])


def connect_as_nobody(member):
    """What the member sees of a proxy on its machine that has an account of its own."""
    if os.geteuid() != 0:
        pytest.skip("only root can give a socket to another account")
    connection = Raw(member)
    os.fchown(connection.socket.fileno(), NOBODY, NOBODY)
    return connection


def create_from_a_driver(uri):
    """In a process of its own, which relays nothing. Returns what it prints as an error."""
    program = f"import pymongo; pymongo.MongoClient({uri!r}).admin.command({FIRST!r})"
    return subprocess.run([sys.executable, "-c", program], capture_output=True, text=True).stderr


def test_a_proxy_under_the_members_own_account_is_not_enough(members):
    """KB726"""
    with relay(members.leader(), lambda request, forward: forward(request)) as address:
        assert "--key-file" in create_from_a_driver(f"mongodb://{address}/?directConnection=true")
    assert create_from_a_driver(members.uri) == ""


def test_a_local_address_is_not_enough(members):
    with connect_as_nobody(members.leader()) as proxy:
        refusal = proxy.command(FIRST, "admin")
        assert refusal.get("code") == 13 and "--key-file" in refusal["errmsg"]
        assert proxy.command(FIRST | {"keyProof": "00"}, "admin")["code"] == 13
    assert create_from_a_driver(members.uri) == ""


def test_the_key_lets_any_account_create_one_user(members, tmp_path):
    with connect_as_nobody(members.leader()) as holder:
        hello = holder.command({"hello": 1})
        process, number = hello["topologyVersion"]["processId"], hello["connectionId"]
        text = f'key proof {{ "$oid" : "{process}" }} {number}'.encode()
        key = (tmp_path / "key").read_bytes().strip()
        proven = FIRST | {"keyProof": hmac.new(key, text, "sha256").hexdigest()}
        assert holder.command(proven, "admin")["ok"]
        assert holder.command(proven | {"createUser": "second"}, "admin")["code"] == 13


def test_the_command_line_proves_the_key(members, tmp_path):
    (tmp_path / "password").write_text("secret")
    create = ["user", "create", "ops", "admin", "--uri", members.uri]
    create += ["--new-password-file", tmp_path / "password"]
    refused = underway(*create, *key_flags(tmp_path / "other"), check=False)
    assert refused.returncode == 1 and "not this member's key" in refused.stderr
    underway(*create, "--key-file", tmp_path / "key")
    assert members.new_client(username="ops", password="secret").admin.command("serverStatus")["ok"]


def test_a_key_that_an_editor_has_marked_is_proved_by_the_plain_one(make_set, tmp_path):
    members = make_set(1, ["--auth", *key_flags(tmp_path / "key")], start=False)
    plain = (tmp_path / "key").read_bytes()
    (tmp_path / "key").write_bytes(BOM_UTF8 + plain)
    members.start()
    (tmp_path / "key").write_bytes(plain)
    create_first_user(members)
    assert members.new_client(**ROOT).admin.command("usersInfo")["users"]
