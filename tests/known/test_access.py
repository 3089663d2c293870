"""What remains open of logins and rights."""

import subprocess
import sys
import uuid

import bson
from harness import wait_until
from known_bugs import known_bug
from locked_set import key_flags, make_locked_set
from mongodb import MongoSet
from pymongo.errors import PyMongoError
from raw_wire import message

PIPE_RELAY = """
import socket, sys
link = socket.create_connection(("127.0.0.1", int(sys.argv[1])))
link.sendall(sys.stdin.buffer.read())
replies = link.makefile("rb")
sys.stdout.buffer.write(replies.read(int.from_bytes(replies.read(4), "little") - 4)[17:])
"""


@known_bug("KB1201", "a member without a leader shows its status to a dropped operator")
def test_a_member_without_a_leader_hides_its_status_from_a_dropped_operator(make_set, tmp_path):
    members = make_locked_set(make_set, tmp_path, 3)
    members.new_client(w=3).admin.command("createUser", "eye", pwd="x", roles=["clusterMonitor"])
    late = members.followers()[0]
    login = {"username": "eye", "password": "x"}
    wait_until(lambda: late.new_client(**login).admin.command("ping"), "the first login")
    late.stop()
    members.client.admin.command("dropUser", "eye")
    members.kill_all()
    late.start()
    try:
        status = late.new_client(**login).admin.command("replSetGetStatus")
    except PyMongoError:
        status = None
    assert status is None


@known_bug("KB726", "a relay that is fed through a pipe passes for the member's own account")
def test_a_relay_behind_a_pipe_cannot_create_the_first_user(make_set, tmp_path):
    member = make_set(1, ["--auth", *key_flags(tmp_path / "key")]).leader()
    request = message({"createUser": "ops", "pwd": "x", "roles": ["admin"], "$db": "admin"})
    relay = [sys.executable, "-c", PIPE_RELAY, str(member.port)]
    reply = subprocess.run(relay, input=request, capture_output=True, check=True).stdout
    assert not bson.decode(reply)["ok"]


@known_bug(
    "KB1354", "with its roles left out, a whole dump of users from 0.6.0 passes for Underway's"
)
def test_a_custom_role_is_refused_for_a_user_that_came_from_underway(make_set):
    source, target = make_set(1, kind=MongoSet).client, make_set(1).client
    source.admin.command("createRole", "admin", privileges=[], roles=[])
    user = {"pwd": "x", "roles": [{"role": "admin", "db": "admin"}]}
    source.shop.command("createUser", "app", mechanisms=["SCRAM-SHA-256"], **user)
    dumped = source.admin.system.users.find_one() | {"userId": bson.Binary(bytes(16), 4)}
    target.admin.tempusers.insert_one(dumped)
    merge = {"_mergeAuthzCollections": 1, "tempUsersCollection": "admin.tempusers", "db": ""}
    assert not target.admin.command(merge, check=False)["ok"]


@known_bug(
    "KB1696", "the only user of a dump of 0.6.0 needs consent if its id looks like MongoDB's"
)
def test_the_only_user_of_a_whole_dump_of_0_6_0_is_restored(make_set, release_0_6_0):
    source, target = make_set(1, start=False), make_set(1).client
    source.members[0].binary = release_0_6_0
    source.start().client.admin.command("createUser", "boss", pwd="x", roles=["admin"])
    one_in_64 = {"userId": bson.Binary.from_uuid(uuid.uuid4())}
    target.admin.tempusers.insert_one(source.client.admin.system.users.find_one() | one_in_64)
    merge = {"_mergeAuthzCollections": 1, "tempUsersCollection": "admin.tempusers", "db": ""}
    assert target.admin.command(merge, check=False)["ok"]
