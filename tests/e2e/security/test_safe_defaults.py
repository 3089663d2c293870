"""What a locked member refuses, slows and logs unless it is told otherwise."""

import json
import os
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import underway, wait_until
from locked_set import ROOT, create_first_user, key_flags, make_locked_set, root_uri
from pymongo.errors import NotPrimaryError, PyMongoError
from raw_wire import Raw
from refusals import refused


@pytest.fixture(scope="module")
def shared_set(make_module_set, tmp_path_factory):
    return make_locked_set(make_module_set, tmp_path_factory.mktemp("secrets"), 1)


def add_reader(db, name):
    """Returns the options with which a client logs in as that user."""
    db.command("createUser", name, pwd="secret", roles=["read"])
    return {"username": name, "password": "secret", "authSource": db.name}


def test_a_member_that_starts_without_a_leader_admits_only_operators(make_set, tmp_path):
    """KB1201"""
    members = make_locked_set(make_set, tmp_path, 3)
    login = add_reader(members.client.shop, "leaver")
    late = members.followers()[0]
    wait_until(lambda: late.new_client(**login).shop.command("find", "c"), "the user's first login")
    late.stop()
    members.client.shop.command("dropUser", "leaver")
    members.kill_all()
    late.start()
    with pytest.raises(NotPrimaryError, match="out of date"):
        late.new_client(**login).admin.command("connectionStatus")
    assert "NO LEADER" in underway("status", "--uri", root_uri(members), check=False).stdout


def test_a_member_without_a_leader_withholds_the_errors_of_jobs(make_set, tmp_path):
    """KB1564"""
    members = make_locked_set(make_set, tmp_path, 3)
    members.client.shop.c.insert_many([{"iban": "SECRET"}, {"iban": "SECRET"}])
    with refused(11000):
        members.client.shop.c.create_index("iban", unique=True)
    late = members.followers()[0]

    def jobs():
        with late.new_client() as client:
            return client.admin.command("listJobs", all=True)["jobs"]

    wait_until(lambda: "SECRET" in str(jobs()), "the build's error")
    late.stop()
    members.kill_all()
    late.start()
    [job] = wait_until(jobs, "the status")
    assert (job["phase"], job["code"]) == ("aborted", 11000)
    assert "SECRET" not in str(job) and "duplicates" not in job
    members.start()
    wait_until(lambda: "SECRET" in str(jobs()), "a leader to confirm the users")


def test_a_member_that_has_long_had_no_leader_is_read_only_with_the_key(make_set, tmp_path):
    """KB1201"""
    members = make_locked_set(make_set, tmp_path, 3)
    members.new_client(w=3).shop.c.insert_one({"_id": 1})
    survivor = members.followers()[0]
    key = (tmp_path / "key").read_text().strip()
    key_holder = {"username": "__system", "password": key, "authSource": "local"}

    def read(client):
        """As mongosh asks. On a direct connection, PyMongo would prefer a primary."""
        find = {"find": "c", "$readPreference": {"mode": "secondary"}}
        return client.shop.command(find, readConcern={"level": "available"})["cursor"]["firstBatch"]

    with refused(18):
        read(survivor.new_client(**key_holder))
    logged_in = survivor.new_client()
    wait_until(lambda: read(logged_in), "the document")
    cursor = logged_in.shop.c.aggregate([], batchSize=0)
    members.kill_together([member for member in members.members if member is not survivor])

    def asks_for_the_key():
        try:
            read(logged_in)
        except NotPrimaryError as error:
            return "members' key" in str(error)

    wait_until(asks_for_the_key, "the users to go stale")
    with pytest.raises(NotPrimaryError, match="members' key"):
        cursor.next()
    reader = survivor.new_client(**key_holder)
    assert read(reader) == [{"_id": 1}]
    with refused(13):
        reader.shop.command("insert", "c", documents=[{}])
    members.start()
    assert wait_until(lambda: read(logged_in), "a leader") == [{"_id": 1}]
    with refused(18):
        read(survivor.new_client(**key_holder))


def test_logins_without_tls_beyond_loopback_need_consent(make_set, tmp_path):
    """KB1202"""
    [member] = make_set(1, ["--auth", *key_flags(tmp_path / "key")], start=False).members
    member.flags += ["--listen", f"0.0.0.0:{member.port}", "--advertise", member.address]
    # The port is taken, so a member that does try to listen fails, and exposes nothing.
    with socket.create_server(("127.0.0.1", member.port)):
        result = underway(*member.command_line()[1:], check=False)
    assert "--insecure" in result.stderr, result.stderr


def test_guesses_are_slowed_and_other_logins_are_not(shared_set, db):
    """KB1203"""
    right = add_reader(db, "forgetful")

    def log_in(login):
        with shared_set.members[0].new_client(**login) as client:
            try:
                return client.admin.command("ping")["ok"]
            except PyMongoError as error:
                return error.details["code"]

    wrong = right | {"password": "mistyped"}
    assert {log_in(wrong) for _ in range(10)} == {18}
    began = time.monotonic()
    with ThreadPoolExecutor(12) as pool:
        guesses = pool.map(log_in, [wrong] * 12)
        assert log_in(ROOT) == 1
        checked = list(guesses).count(18)
    assert 1 <= checked <= time.monotonic() - began
    assert log_in(right) == 1


class PipedLog:
    """A member's standard error as a named pipe, whose reader comes and goes."""

    def __init__(self, make_set, folder):
        self.members = make_set(1, ["--auth", *key_flags(folder / "key")], start=False)
        [self.member] = self.members.members
        self.path, self.text = folder / "pipe", ""
        os.mkfifo(self.path)
        self.open()
        file, self.member.log_path = self.member.log_path, self.path
        self.member.start(wait=False)
        self.member.log_path = file
        create_first_user(self.members.start())
        self.members.client_options |= ROOT

    def open(self):
        self.reader = open(os.open(self.path, os.O_RDONLY | os.O_NONBLOCK), "rb", 0)  # noqa: SIM115

    def await_text(self, text):
        def arrived():
            while piece := self.reader.read(1 << 16):
                self.text += piece.decode()
            return text in self.text

        wait_until(arrived, text)


@pytest.fixture
def log(make_set, tmp_path):
    log = PipedLog(make_set, tmp_path)
    yield log
    log.reader.close()


def test_audit_lines_wait_for_the_logs_next_reader(log):
    """KB1363"""
    log.await_text("createUser")
    log.reader.close()
    log.members.new_client().shop.create_collection("meanwhile")
    log.open()
    log.members.new_client().shop.create_collection("afterwards")
    log.await_text("afterwards")
    assert "meanwhile" in log.text


def test_a_strangers_lines_crowd_out_no_change(log):
    """KB1203"""
    indexes = [{"name": "x" * 250}] * 50
    with Raw(log.member) as stranger:
        for _ in range(500):  # Over 4 MiB of lines.
            assert stranger.command({"createIndexes": "c", "indexes": indexes})["code"] == 13
    log.members.new_client().shop.create_collection("meanwhile")
    log.await_text("lines were lost")
    assert "meanwhile" in log.text


def test_the_audit_log_names_what_is_dropped_killed_and_controlled(shared_set, db):
    """KB1364"""
    [member], admin = shared_set.members, db.client.admin
    add_reader(db, "dumped")
    admin.tempusers.insert_many(admin.system.users.find({"db": db.name}))
    add_reader(db, "latecomer")
    admin.command(
        "_mergeAuthzCollections", tempUsersCollection="admin.tempusers", db=db.name, drop=True
    )
    admin.command("killOp", op=4711)
    admin.command("killAllSessions", [])
    admin.command("controlJob", 4712, action="abort", check=False)
    config = {"_id": "other", "members": [{"host": "a:1"}, {"host": "b:2"}]}
    admin.command("replSetReconfig", config, force=True, check=False)
    wait_until(lambda: "a:1" in member.log(), "the last line")
    lines = [json.loads(line).get("audit", {}) for line in member.log().splitlines()]
    for wanted in [
        {"event": "drop", "target": f"{db.name}.latecomer"},
        {"event": "done", "command": "killOp", "id": "4711"},
        {"event": "done", "command": "killAllSessions"},
        {"event": "asked", "command": "controlJob", "id": "4712"},
        {"event": "asked", "members": "a:1, b:2", "force": "true"},
    ]:
        assert any(wanted.items() <= line.items() for line in lines), wanted


def test_a_role_is_revoked_under_any_of_its_names(db):
    admin = db.client.admin
    admin.command("createUser", "deputy", pwd="secret", roles=["admin", "read"])
    admin.command("revokeRolesFromUser", "deputy", roles=["root"])
    [user] = admin.command("usersInfo", "deputy")["users"]
    assert user["roles"] == [{"role": "read", "db": "admin"}]


def test_a_user_cannot_compute_the_salt_of_a_missing_user(make_set, tmp_path):
    members = make_set(1, ["--auth", *key_flags(tmp_path / "key")])
    [member] = members.members

    def salt():
        start = {"saslStart": 1, "mechanism": "SCRAM-SHA-256", "payload": b"n,,n=nobody,r=x"}
        with Raw(member) as stranger:
            return stranger.command(start, "admin")["payload"].split(b",")[1]

    first = salt()
    member.stop()
    key_flags(tmp_path / "key")  # The set's id, which users can read, stays.
    members.start()
    assert salt() != first
