"""Whom a member lets in, and which directories it opens."""

import contextlib
import random
import socket
import stat
import time

import pytest
from harness import underway, wait_until
from job_tools import Invoices
from locked_set import key_flags, tls_flags
from replica_tools import (
    SHORT_RETENTION,
    assert_refuses_reads,
    await_log,
    await_note,
    outrun_retention,
)


def restart_with(member, flags):
    member.kill()
    member.flags = [str(flag) for flag in flags]
    member.start()


def files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def refusal(member, *flags):
    member.flags = [str(flag) for flag in flags]
    result = underway(*member.command_line()[1:], check=False)
    member.flags = []
    assert result.returncode != 0
    return result.stderr


def test_a_member_finds_its_own_name_among_the_members(make_set):
    members = make_set(3, start=False)
    first = members.members[0]
    assert "--advertise" in refusal(first, "--listen", f"127.0.0.2:{first.port}")
    for member in members.members:
        member.flags = ["--listen", f"localhost:{member.port}"]
    members.start().client.shop.invoices.insert_one({})
    assert all(member.hello()["me"] == member.address for member in members.members)


def test_members_replicate_and_copy_under_tls_with_a_key(make_set, tmp_path):
    flags = [*key_flags(tmp_path / "key"), *tls_flags(tmp_path / "pem"), *SHORT_RETENTION]
    members = make_set(3, flags, client_options={"tls": True, "tlsCAFile": str(tmp_path / "pem")})
    with Invoices(members) as invoices:
        late = members.leader()
        late.kill()
        outrun_retention(members)
        members.start()
        await_log(late, "installed the store")
    invoices.check()
    secret = (tmp_path / "key").read_text().strip()
    assert not any(secret in member.log() for member in members.members)


@pytest.mark.parametrize(
    ("difference", "reason"),
    [
        ("other key", "different key file"),
        ("no key", "has a key file"),
        ("other set", "belongs to set"),
        ("tls", "uses TLS"),
    ],
)
def test_a_member_that_differs_is_kept_out_and_says_why(make_set, tmp_path, difference, reason):
    key = key_flags(tmp_path / "key")
    members = make_set(3, key)
    invoices = Invoices(members, count=100)
    odd = members.followers()[0]
    flags = {
        "other key": lambda: key_flags(tmp_path / "other"),
        "no key": list,
        "other set": lambda: [*key, "--set", "other"],
        "tls": lambda: [*key, *tls_flags(tmp_path / "pem")],
    }[difference]()
    restart_with(odd, [*flags, "--dir", tmp_path / "empty"])
    await_log(odd, reason)
    await_log(members.leader(), reason)
    if difference != "tls":
        await_note(odd, reason)
        assert_refuses_reads(odd)
    invoices.write_batch()
    restart_with(odd, key)
    invoices.check()


@pytest.mark.parametrize("names", ["IP:127.0.0.1", "DNS:elsewhere.invalid"])
def test_an_untrusted_or_misnamed_certificate_is_refused(make_set, tmp_path, names):
    members = make_set(2, start=False)
    honest, odd = members.members
    odd.flags = list(map(str, tls_flags(tmp_path / "odd", names)))
    honest.flags = list(map(str, tls_flags(tmp_path / "honest")))
    if names.startswith("DNS"):
        honest.flags[-1] = odd.flags[-1]
    odd.start()
    honest.start()
    await_log(honest, "TLS certificate refused")


def test_the_disk_of_another_set_of_the_same_name_never_joins(make_set):
    members = make_set(3)
    odd = members.leader()
    # Not through the set's client, which would remember this set's term and distrust the next.
    odd.client.shop.earlier.insert_one({})
    members.kill_all()
    earlier = odd.copy_dir()
    for member in members.members:
        member.wipe()
    members.start()
    invoices = Invoices(members, count=100)
    members.wait_until_caught_up()
    odd.kill()
    odd.restore_dir(earlier)
    odd.start()
    await_note(odd, "another set")
    assert_refuses_reads(odd)
    invoices.write_batch()
    odd.kill()
    invoices.check()
    assert members.client.shop.earlier.find_one() is None


def test_a_malformed_greeting_only_closes_its_connection(make_set):
    members = make_set(3)
    invoices = Invoices(members, count=100)
    leader = members.leader()
    noise = random.Random(1).randbytes(200)
    for opening in (b"", b"X", b"P\xff\xff\xff\xff", b"P\xc8\0\0\0" + noise, b"P\0\0\0\0"):
        with socket.create_connection(("127.0.0.1", leader.port), timeout=60) as connection:
            connection.sendall(b"UWPR" + opening)
            with contextlib.suppress(ConnectionResetError):
                while connection.recv(4096):
                    pass
    invoices.write_batch()
    invoices.check()


def test_a_directory_is_private_and_serves_one_process(make_set):
    members = make_set(1)
    member = members.leader()
    members.client.shop.invoices.insert_one({})
    other = members.add_member()
    assert "in use by another process" in refusal(other, "--dir", member.dir)
    member.stop()
    for path in [member.dir, *member.dir.rglob("*")]:
        assert path.stat().st_mode & (stat.S_IRWXG | stat.S_IRWXO) == 0, path


def test_a_foreign_or_newer_directory_is_refused_untouched(make_set, tmp_path):
    members = make_set(1)
    member = members.leader()
    members.client.shop.invoices.insert_one({})
    member.kill()
    before = files(member.dir)
    assert "of set 'test'" in refusal(member, "--set", "other")
    stamp = member.dir / "UNDERWAY"
    stamp.write_text(stamp.read_text().replace("format 2", "format 3"))
    assert "has format 3" in refusal(member)
    stamp.write_bytes(before[stamp])
    assert files(member.dir) == before

    (tmp_path / "install").mkdir()
    assert "not a member's directory" in refusal(member, "--dir", tmp_path)
    assert (tmp_path / "install").exists()
    member.start()
    assert wait_until(lambda: member.client.shop.invoices.count_documents({})) == 1


def test_silent_strangers_do_not_hold_every_thread_that_greets_members(make_set):
    member = make_set(1).leader()

    def dial(first_bytes):
        link = socket.create_connection(("127.0.0.1", member.port))
        link.sendall(first_bytes)
        return link

    def is_greeted():
        with dial(b"UWPR?") as link, contextlib.suppress(ConnectionError):
            return link.recv(1)

    with contextlib.ExitStack() as strangers:
        began = time.monotonic()
        for _ in range(80):
            strangers.enter_context(dial(b"UWPR"))
        wait_until(is_greeted, "a free thread")
        assert time.monotonic() - began < 5  # When they would time out.
