"""Transactions whose commands go exactly as written, to the member that the test names."""

import contextlib
import struct
import uuid

from bson import Binary, Int64
from harness import wait_until
from raw_wire import OP_MSG, Raw, ask

TRANSIENT = "TransientTransactionError"


class RawTransaction:
    def __init__(self):
        session = {"id": Binary.from_uuid(uuid.uuid4())}
        self.fields = {"lsid": session, "txnNumber": Int64(1), "autocommit": False}
        self.first_fields = self.fields | {"startTransaction": True}

    def start(self, member, command, database="test"):
        return ask(member, command | self.first_fields, database)

    def run(self, member, command, database="test"):
        return ask(member, command | self.fields, database)

    def commit(self, member):
        return self.run(member, {"commitTransaction": 1}, "admin")

    def abort(self, member):
        return self.run(member, {"abortTransaction": 1}, "admin")


def insert(collection, *ids):
    return {"insert": collection, "documents": [{"_id": id_} for id_ in ids]}


@contextlib.contextmanager
def no_room_for_large_messages(member):
    """For a member with `--buffer-mb 1`."""

    def dropped():
        return ask(member, {"ping": 1, "comment": bytes(100_000)}).get("code") == 262

    with Raw(member) as upload:
        upload.send(struct.pack("<iiiiI", 4 << 20, 1, 0, OP_MSG, 0))
        wait_until(dropped)
        yield
    wait_until(lambda: not dropped())
