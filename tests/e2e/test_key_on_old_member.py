"""`--key-file` works on a member of a release before 0.5, which knows no proof of the key."""

import socket
import socketserver
import struct
import threading

import bson
import pytest
from harness import underway
from locked_set import key_flags
from raw_wire import OP_MSG

REFUSAL = {"ok": 0.0, "code": 40415, "errmsg": "BSON field 'keyProof' is an unknown field"}


def read_message(stream):
    head = stream.read(4)
    return head and head + stream.read(int.from_bytes(head, "little") - 4)


@pytest.fixture
def old_member(make_set):
    """The address of a member, by way of a relay that refuses the field as release 0.4.1 does."""
    member = make_set(1).leader()
    refused = []

    class Relay(socketserver.StreamRequestHandler):
        def handle(self):
            with socket.create_connection(("127.0.0.1", member.port)) as link:
                replies = link.makefile("rb")
                while request := read_message(self.rfile):
                    if b"keyProof\0" in request:
                        refused.append(request)
                        body = bytes(5) + bson.encode(REFUSAL)
                        (request_id,) = struct.unpack_from("<i", request, 4)
                        head = struct.pack("<iiii", 16 + len(body), 0, request_id, OP_MSG)
                        self.wfile.write(head + body)
                    else:
                        link.sendall(request)
                        self.wfile.write(read_message(replies))

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Relay) as relay:
        threading.Thread(target=relay.serve_forever, daemon=True).start()
        yield f"127.0.0.1:{relay.server_address[1]}"
        relay.shutdown()
    assert refused


def test_a_backup_with_the_key(old_member, tmp_path):
    uri = f"mongodb://{old_member}/?directConnection=true"
    key = key_flags(tmp_path / "key")
    underway("backup", tmp_path / "backup", "--from", old_member, "--uri", uri, *key)
    underway("restore", tmp_path / "backup", "--dir", tmp_path / "restored")
