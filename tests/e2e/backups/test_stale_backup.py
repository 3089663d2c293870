"""The follower that a backup has chosen fails, or has an older state than the leader reported."""

import contextlib
import select
import socket
import socketserver
import struct
import threading

import bson
import pytest
from harness import underway

OP_MSG = 2013


class Relay(socketserver.BaseRequestHandler):
    """Passes everything on, but hangs up at `fails_at`, and answers with `checkpoint`."""

    def handle(self):
        with contextlib.suppress(OSError), socket.create_connection(self.server.member) as member:
            while True:
                source = select.select([self.request, member], [], [])[0][0]
                if not (data := source.recv(1 << 20)):
                    return
                if source is member:
                    self.request.sendall(data)
                elif self.server.fails_at and self.server.fails_at in data:
                    return
                elif self.server.checkpoint and b"openCheckpoint" in data:
                    body = bytes(5) + bson.encode(self.server.checkpoint)
                    (request_id,) = struct.unpack_from("<i", data, 4)
                    header = struct.pack("<4i", 16 + len(body), 0, request_id, OP_MSG)
                    self.request.sendall(header + body)
                else:
                    member.sendall(data)


class RelayServer(socketserver.ThreadingTCPServer):
    allow_reuse_address = True  # An earlier test's connections may linger on the port.


@pytest.fixture
def relayed(make_set):
    """A set of two, and the relay in front of its follower."""
    members = make_set(2, start=False)
    leader, follower = members.members
    relay = RelayServer(("127.0.0.1", members.reserve_port()), Relay)
    relay.daemon_threads, relay.checkpoint, relay.fails_at = True, None, None
    relay.member = ("127.0.0.1", follower.port)
    follower.address = f"127.0.0.1:{relay.server_address[1]}"
    follower.flags = ["--listen", f"127.0.0.1:{follower.port}", "--advertise", follower.address]
    threading.Thread(target=relay.serve_forever).start()
    try:
        members.start().client.shop.c.insert_one({"_id": "old"})
        if members.leader() is not leader:
            underway("member", "step-down", "--to", leader.address, "--uri", members.uri)
        members.wait_until_healthy()
        yield members, relay
    finally:
        relay.shutdown()
        relay.server_close()


def assert_backup_is_current(make_set, members, path):
    members.client.shop.c.insert_one({"_id": "new"})
    underway("backup", path, "--uri", members.uri)
    new = make_set(1, start=False, name="restored")
    underway("restore", path, "--dir", new.members[0].dir)
    assert new.start().client.shop.c.distinct("_id") == ["new", "old"]


def test_a_backup_passes_over_a_follower_that_went_back(make_set, relayed, tmp_path):
    members, relay = relayed
    relay.checkpoint = members.members[1].client.admin.command("openCheckpoint")
    assert_backup_is_current(make_set, members, tmp_path / "saved")


@pytest.mark.parametrize("command", ["openCheckpoint", "readCheckpoint", "closeCheckpoint"])
def test_a_backup_outlasts_a_follower_that_hangs_up(make_set, relayed, tmp_path, command):
    members, relay = relayed
    relay.fails_at = command.encode()
    assert_backup_is_current(make_set, members, tmp_path / "saved")
