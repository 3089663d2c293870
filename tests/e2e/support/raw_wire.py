"""A connection that sends exactly the bytes given, for what a driver never would."""

import itertools
import socket
import struct

import bson
from harness import TIMEOUT

OP_REPLY, OP_QUERY, OP_MSG = 1, 2004, 2013
MORE_TO_COME, EXHAUST_ALLOWED = 1 << 1, 1 << 16
_request_ids = itertools.count(1)


def frame(payload, op=OP_MSG, length=None):
    length = len(payload) + 16 if length is None else length
    return struct.pack("<iiii", length, next(_request_ids), 0, op) + payload


def body_section(document):
    return b"\0" + (document if isinstance(document, bytes) else bson.encode(document))


def sequence_section(name, documents):
    content = name.encode() + b"\0" + b"".join(map(bson.encode, documents))
    return b"\1" + struct.pack("<i", len(content) + 4) + content


def message(body, *sections, flags=0):
    return frame(struct.pack("<I", flags) + body_section(body) + b"".join(sections))


class Raw:
    """After `receive`, `flags`, `reply_id` and `response_to` describe the reply."""

    def __init__(self, member, bad_text="strict", host="127.0.0.1"):
        self.codec = bson.CodecOptions(unicode_decode_error_handler=bad_text)
        self.socket = socket.create_connection((host, member.port), TIMEOUT)
        self.flags = self.reply_id = self.response_to = None

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.socket.close()

    def send(self, data):
        self.socket.sendall(data)

    def _read(self, size):
        data = bytearray()
        while len(data) < size:
            if not (piece := self.socket.recv(size - len(data))):
                raise ConnectionResetError
            data += piece
        return bytes(data)

    def receive(self):
        """The next reply, or None if the member closed the connection."""
        try:
            length, self.reply_id, self.response_to, op = struct.unpack("<iiii", self._read(16))
            payload = self._read(length - 16)
        except ConnectionResetError:
            return None
        (self.flags,) = struct.unpack_from("<I", payload)
        return bson.decode(payload[20 if op == OP_REPLY else 5 :], self.codec)

    def ask(self, data):
        try:
            self.send(data)
        except ConnectionError:
            return None
        return self.receive()

    def command(self, body, database="test"):
        return self.ask(message(body | {"$db": database}))


def ask(member, body, database="test"):
    """One command, with no field that a driver would add."""
    with Raw(member) as connection:
        return connection.command(body, database)
