"""What the tests of disks, catch-up and membership share."""

import contextlib
import os
import subprocess
import threading
from pathlib import Path

import pymongo
import pytest
from harness import wait_until
from pymongo.errors import PyMongoError

SHORT_RETENTION = ["--log-retention-mb", "1"]


def status(member):
    return wait_until(lambda: member.client.admin.command("replSetGetStatus"), f"{member}'s status")


def await_note(member, text):
    wait_until(lambda: text in status(member).get("note", ""), f"{member} to say '{text}'")


def await_log(member, text, count=1):
    wait_until(lambda: member.log().count(text) >= count, f"{member} to log '{text}'")


def assert_refuses_reads(member):
    assert member.role() is None
    with pytest.raises(PyMongoError), pymongo.timeout(2):
        member.client.shop.invoices.find_one()


def segments(member):
    return sorted((member.dir / "log").glob("*.log"))


def log_bytes(member):
    sizes = (entry.stat().st_size for entry in os.scandir(member.dir / "log"))
    try:
        return sum(sizes)
    except FileNotFoundError:  # Recycled meanwhile.
        return log_bytes(member)


def write_padding(replica_set, megabytes=1):
    """Grows the log, and not the store."""
    for _ in range(megabytes * 4):
        padding = {"bytes": os.urandom(1 << 18)}
        collection = replica_set.client.shop.padding
        wait_until(lambda p=padding, c=collection: c.replace_one({"_id": 0}, p, upsert=True))


def outrun_retention(replica_set):
    """Writes until no running member's log reaches back to this call."""
    write_padding(replica_set)
    newest = {member: segments(member)[-1] for member in replica_set.running()}

    def trimmed():
        write_padding(replica_set)
        return all(segments(member)[0] > segment for member, segment in newest.items())

    wait_until(trimmed, "the logs to be trimmed")


def overwrite(path, offset, size=64):
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(b"\xa5" * size)


def reconfigure(member, members, settings=None, **options):
    config = member.client.admin.command("replSetGetConfig")["config"]
    config["version"] += 1
    config["members"] = [{"_id": i, "host": each.address} for i, each in enumerate(members)]
    for each, fields in (settings or {}).items():
        config["members"][members.index(each)] |= fields
    return member.client.admin.command("replSetReconfig", config, **options)


def preload(member, name):
    """Loads the C file of this name into the member, from its next start on."""
    library = member.set.root / f"{name}.so"
    if not library.exists():
        source = Path(__file__).with_name(f"{name}.c")
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    member.env |= {
        "LD_PRELOAD": str(library),
        "ASAN_OPTIONS": os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0",
    }


def shift_clock(member, seconds):
    """The first call takes effect at the member's next start, and later ones at once."""
    link = member.set.root / f"member{member.index}-clock"
    link.with_suffix(".new").symlink_to(str(seconds))
    link.with_suffix(".new").replace(link)
    preload(member, "fast_clock")
    member.env["CLOCK_SHIFT"] = str(link)


def running_out(database):
    """Starts a $out that gives nothing for hours, and returns its unfinished result."""
    before = set(database.list_collection_names())
    numbers = [{"$documents": [{"n": list(range(100_000))}]}, {"$unwind": "$n"}]
    never = {"$expr": {"$lt": [{"$sum": {"$range": ["$n", 2_000_000]}}, 0]}}

    def run():
        with contextlib.suppress(PyMongoError):
            database.aggregate([*numbers, {"$match": never}, {"$out": "never"}])

    threading.Thread(target=run, daemon=True).start()
    [name] = wait_until(lambda: set(database.list_collection_names()) - before, "the $out to begin")
    return database[name]


def unfinished_output(database, term):
    """A user's collection with the very name that a $out would have given it."""
    draft = database.create_collection("draft")
    [listed] = database.list_collections(filter={"name": "draft"})
    name = f"tmp.underway_out.{term}.{listed['info']['uuid'][8:].hex()}"
    draft.rename(name)
    return database[name]


class FaultyDisk:
    """Fails a member's disk on demand, from its next start on."""

    def __init__(self, member):
        self.member = member
        self.rule = member.set.root / f"member{member.index}-fault"
        preload(member, "disk_faults")
        member.env["DISK_FAULT"] = str(self.rule)

    def lack_memory(self):
        """From its next start on, the member finds its store too large for the kernel's cache."""
        report = self.rule.with_suffix(".meminfo")
        report.write_text("MemFree: 0 kB\nMemAvailable: 4 kB\n")
        self.member.env["SHORT_OF_MEMORY"] = str(report)

    def fail(self, kind, folder):
        draft = self.rule.with_suffix(".new")  # So that one fault follows another with no gap.
        draft.write_text(f"{kind} {self.member.dir.resolve() / folder}")
        draft.replace(self.rule)

    def heal(self):
        self.rule.unlink()
