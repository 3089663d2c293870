"""Directories, backups and archives of earlier commits, in tests/fixtures with their answers.

To add one:  UNDERWAY=OLD_BINARY python tests/e2e/support/old_directories.py FORMAT NAME
"""

import contextlib
import datetime
import random
import socket
import sys
import tarfile
import tempfile

import bson
import old_features
from archive_tools import Archive
from bson.raw_bson import RawBSONDocument
from harness import ROOT, TIMEOUT, ReplicaSet, clear_marks, underway, wait_until

FIXTURES = ROOT / "tests" / "fixtures"
# A directory remembers its set's members, so the name is fixed and only the listening port varies.
PORT = 23999
NAME = f"127.0.0.1:{PORT}"
FLAGS = ["--advertise", NAME, "--members", NAME]
RAW = bson.CodecOptions(document_class=RawBSONDocument)

VALUES = [
    *[1, bson.Int64(1), 1.0, -0.0, float("nan"), bson.Decimal128("1.00"), 2**62, "", "é\0z"],
    *[None, True, {"a": {"b": [1]}}, [], [1, "two", [3]], b"\0\xff", bson.Binary(b"x", 128)],
    *[bson.ObjectId(b"twelve bytes"), datetime.datetime(1969, 1, 2), bson.Timestamp(1, 2)],
    *[bson.Regex("^a", "i"), bson.Code("f"), bson.Code("g", {"x": 1})],
    *[bson.MinKey(), bson.MaxKey()],
]

QUERIES = [
    ({}, None),
    ({"_id": 77}, None),
    ({"firm": 3}, None),
    ({"firm": None}, None),
    ({"firm": {"$gte": 2, "$lt": 5}, "total": {"$gt": 500}}, "firm_1_total_-1"),
    ({"tags": {"$gt": 3, "$lt": 2}}, "tags_1"),
    ({"any": 1}, "any_1"),
    ({"any": {"$gte": ""}}, "any_1"),
    ({"serial": "no-450"}, "serial_1"),
    ({"total": {"$gte": 950}}, "total_1"),
]


def unpack(name, folder):
    with tarfile.open(FIXTURES / f"{name}.tar.xz") as archive:
        archive.extractall(folder, filter="data")
    return folder


@contextlib.contextmanager
def lock_name():
    """One test on a machine holds it at a time."""

    def locks():
        with contextlib.suppress(OSError):
            lock.bind(f"\0underway-{PORT}")
            return True

    with socket.socket(socket.AF_UNIX) as lock:
        wait_until(locks, f"port {PORT}", 10 * TIMEOUT)
        yield


@contextlib.contextmanager
def at_its_name(member):
    """Has the member listen where others look for it."""
    with lock_name():
        member.address, member.port = NAME, PORT
        try:
            yield
        finally:
            member.set.kill_all()


def answers(member):
    """The bytes of each query's documents."""
    invoices = member.client.shop.get_collection("invoices", RAW)
    return [
        [document.raw for document in invoices.find(query, hint=hint, sort=[("_id", 1)])]
        for query, hint in QUERIES
    ]


def notes(member):
    """Directories of 0.4.0 and earlier have none."""
    found = member.client.shop.get_collection("notes", RAW).find(hint="rank_1")
    return [bytes(document.raw) for document in found]


def invoice(number, rng):
    document = {
        "_id": number,
        "serial": f"no-{number}",
        "total": rng.randrange(1000),
        "tags": rng.sample(range(6), rng.randrange(3)),
        "any": VALUES[number % len(VALUES)],
    }
    if number % 17:
        document["firm"] = rng.randrange(8) if number % 5 else rng.choice(VALUES)
    return document


def fill(member, storage_format):
    """Leaves tables, and a build paused past a checkpoint. The last writes, among them a patch
    of a large document, are only in the log, and a short build rests on them."""
    rng = random.Random(1)
    shop = member.client.shop
    layout = {"storageFormat": 2, "clusterBy": "firm"} if storage_format == 2 else {}
    shop.command("create", "invoices", **layout)
    shop.notes.insert_many({"_id": number, "rank": number % 50} for number in range(1500))
    shop.notes.update_one({"_id": 0}, {"$set": {"text": "long " * 20_000}})
    shop.invoices.insert_many(invoice(number, rng) for number in range(400))
    for key in ([("firm", 1), ("total", -1)], "tags", "any"):
        shop.invoices.create_index(key)
    shop.invoices.create_index("serial", unique=True)

    index = {"name": "total_1", "key": {"total": 1}}
    job = shop.command("createIndexes", "invoices", indexes=[index], docsPerSecond=50, wait=False)
    wait_until(lambda: member.jobs()[0]["docsDone"] > 250)
    member.client.admin.command("controlJob", job["jobId"], action="pause")
    for number in range(0, 500, 9):
        shop.invoices.replace_one({"_id": number}, invoice(number, rng), upsert=True)
    shop.invoices.delete_many({"_id": {"$mod": [31, 0]}})
    shop.notes.update_one({"_id": 0}, {"$inc": {"rank": 7}})
    shop.notes.create_index("rank")
    shop.notes.update_one({"_id": 0}, {"$inc": {"rank": 7}})


def record(member):
    return {"answers": answers(member), "notes": notes(member), "crm": old_features.record(member)}


def save_archive(member, path):
    """Its base has the paused build. Returns the answers at two instants of its log."""
    moments = []
    with Archive(path, member.set.uri) as archive:
        for number in (2, 3):
            old_features.change(member, number)
            member.client.shop.invoices.delete_one({"_id": number})
            member.client.shop.notes.update_one({"_id": 0}, {"$inc": {"rank": 7}})
            moments.append({"at": archive.reach(), **record(member)})
    return {"moments": moments}


def write(storage_format, name):
    """Saves the directory of a killed member, or a backup or an archive if the name ends so."""
    kind = name.rsplit("-", 1)[-1]
    is_directory = kind not in ("backup", "archive")
    flags = [*FLAGS, *old_features.KEEP_HISTORY] if is_directory else []
    with tempfile.TemporaryDirectory() as scratch:
        replica_set = ReplicaSet(scratch, 1, flags).start()
        member = replica_set.members[0]
        token = old_features.fill(member)
        if is_directory:
            old_features.fill_history(member)
        fill(member, storage_format)
        old_features.change(member, 1)
        saved, recorded = replica_set.root / kind, record(member)
        if kind == "backup":
            underway("backup", saved, "--uri", replica_set.uri)
        elif kind == "archive":
            recorded = save_archive(member, saved)
        else:
            saved = member.dir
            recorded |= {"token": token, "events": old_features.events(member, token)}
        expected = replica_set.root / "answers.bson"
        expected.write_bytes(bson.encode(recorded))
        member.kill()
        if is_directory:
            clear_marks(PORT)  # It would tell a second copy that the first has run on from it.
        (member.dir / "RESERVE").unlink()  # It holds no data.
        with tarfile.open(FIXTURES / f"{name}.tar.xz", "w:xz") as archive:
            archive.add(saved, saved.name)
            archive.add(expected, expected.name)
        replica_set.close()


if __name__ == "__main__":
    write(int(sys.argv[1]), sys.argv[2])
