"""Stands between the command line and one member, and may answer in the member's place."""

import contextlib
import socket
import socketserver
import struct
import threading

import bson
from raw_wire import OP_MSG


def _read_message(stream):
    head = stream.read(4)
    return head and head + stream.read(int.from_bytes(head, "little") - 4)


def reply_to(request, document):
    body = bytes(5) + bson.encode(document)
    (request_id,) = struct.unpack_from("<i", request, 4)
    return struct.pack("<iiii", 16 + len(body), 0, request_id, OP_MSG) + body


@contextlib.contextmanager
def relay(member, answer):
    """Gives its address. `answer(request, forward)` returns the reply, or None to hang up."""

    class Handler(socketserver.StreamRequestHandler):
        def handle(self):
            with socket.create_connection(("127.0.0.1", member.port)) as link:
                replies = link.makefile("rb")

                def forward(request):
                    link.sendall(request)
                    return _read_message(replies)

                while request := _read_message(self.rfile):
                    if not (reply := answer(request, forward)):
                        return
                    self.wfile.write(reply)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"127.0.0.1:{server.server_address[1]}"
        finally:
            server.shutdown()
