"""The follower that a backup has chosen answers with an older state than the leader reported."""

import contextlib
import select
import socket
import socketserver
import struct
import threading

import bson
from harness import underway

OP_MSG = 2013


class Relay(socketserver.BaseRequestHandler):
    """Passes everything on, but answers `openCheckpoint` with the server's `checkpoint`."""

    def handle(self):
        with contextlib.suppress(OSError), socket.create_connection(self.server.member) as member:
            while True:
                source = select.select([self.request, member], [], [])[0][0]
                if not (data := source.recv(1 << 20)):
                    return
                if source is member:
                    self.request.sendall(data)
                elif self.server.checkpoint and b"openCheckpoint" in data:
                    body = bytes(5) + bson.encode(self.server.checkpoint)
                    (request_id,) = struct.unpack_from("<i", data, 4)
                    header = struct.pack("<4i", 16 + len(body), 0, request_id, OP_MSG)
                    self.request.sendall(header + body)
                else:
                    member.sendall(data)


def test_a_backup_passes_over_a_follower_that_went_back(make_set, tmp_path):
    members = make_set(2, start=False)
    leader, follower = members.members
    relay = socketserver.ThreadingTCPServer(("127.0.0.1", members.reserve_port()), Relay)
    relay.daemon_threads, relay.checkpoint = True, None
    relay.member = ("127.0.0.1", follower.port)
    follower.address = f"127.0.0.1:{relay.server_address[1]}"
    follower.flags = ["--listen", f"127.0.0.1:{follower.port}", "--advertise", follower.address]
    threading.Thread(target=relay.serve_forever).start()
    try:
        members.start().client.shop.c.insert_one({"_id": "old"})
        if members.leader() is not leader:
            underway("member", "step-down", "--to", leader.address, "--uri", members.uri)
        members.wait_until_healthy()
        relay.checkpoint = follower.client.admin.command("openCheckpoint")
        members.client.shop.c.insert_one({"_id": "new"})
        underway("backup", tmp_path / "saved", "--uri", members.uri)
    finally:
        relay.shutdown()
        relay.server_close()

    new = make_set(1, start=False, name="restored")
    underway("restore", tmp_path / "saved", "--dir", new.members[0].dir)
    assert new.start().client.shop.c.distinct("_id") == ["new", "old"]
