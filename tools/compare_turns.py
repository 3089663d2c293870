"""The turns of a comparison on separate machines, and how the machines keep in step.

They do so through the set under test. No two turns in a row have the same system, and each system
has its own port, so a generator cannot mistake the last turn's servers for this one's.
"""

import argparse
import time
from dataclasses import dataclass
from typing import Any

import pymongo
from pinned_sets import Layout, System

Client = pymongo.MongoClient[dict[str, Any]]

MEETING_SECONDS = 3600  # A load can take most of it.
END_NOTICE_SECONDS = 2  # For every member to apply the notice, before the leader stops.


@dataclass(frozen=True)
class Turn:
    comparison: str
    system: System
    layout: Layout
    cores: int  # For each member.
    run: int  # From 1. The load is 0.

    @property
    def label(self) -> str:
        return f"{self.system.name}-{self.cores}cores-{self.run}"

    def key(self, step: str) -> str:
        return f"{self.comparison}/{self.label}/{step}"

    def connect(self, member: str | None = None) -> Client:
        if member is not None:
            return Client(member, directConnection=True)
        return Client(
            self.layout.uri, w="majority", serverSelectionTimeoutMS=MEETING_SECONDS * 1000
        )


def turns(options: argparse.Namespace, systems: dict[int, System]) -> list[Turn]:
    rounds = [] if options.loaded else [(max(options.cores), 0)]
    rounds += [(cores, run + 1) for cores in options.cores for run in range(options.runs)]

    def layout(port: int, cores: int) -> Layout:
        each = [list(range(cores))] * len(options.hosts)
        return Layout(options.out, port, each, options.cache_gb, options.hosts)

    return [
        Turn(options.name, system, layout(port, cores), cores, run)
        for cores, run in rounds
        for port, system in systems.items()
    ]


def meet(client: Client, key: str, part: int, parts: int, value: Any) -> list[Any]:
    """Waits for every generator to get here, and returns the value that each one brought."""
    client.compare.meetings.insert_one({"_id": f"{key}/{part}", "value": value})
    ids = [f"{key}/{other}" for other in range(parts)]
    deadline = time.monotonic() + MEETING_SECONDS
    while time.monotonic() < deadline:
        found = {row["_id"]: row for row in client.compare.meetings.find({"_id": {"$in": ids}})}
        if len(found) == parts:
            return [found[name]["value"] for name in ids]
        time.sleep(0.5)
    raise SystemExit(f"a generator never reached {key}")


def end(client: Client, turn: Turn) -> None:
    everywhere = pymongo.WriteConcern(w=len(turn.layout.addresses))
    notices = client.compare.get_collection("meetings", write_concern=everywhere)
    notices.insert_one({"_id": turn.key("caught-up")})
    notices.insert_one({"_id": turn.key("end"), "at": time.time() + END_NOTICE_SECONDS})


def has_ended(member: Client, turn: Turn) -> bool:
    try:
        with pymongo.timeout(1):
            notice = member.compare.meetings.find_one({"_id": turn.key("end")})
    except pymongo.errors.PyMongoError:  # It is starting, or busy.
        return False
    if notice is not None:
        time.sleep(max(0, notice["at"] - time.time()))
    return notice is not None
