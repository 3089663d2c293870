"""Times one change stream through a backlog of inserts, on one member of MongoDB and of Underway.

The client does not decode the events, so that it is not the limit.
"""

import argparse
import os
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

import bson
import pymongo
from bson.raw_bson import RawBSONDocument
from compare import ROOT, installed_mongod
from pinned_sets import Layout, System, running

RAW = bson.CodecOptions(document_class=RawBSONDocument)
EVENT_FIELD = b"\x02operationType\x00"  # Each event has it once.


def parse_arguments() -> argparse.Namespace:
    formatter = argparse.ArgumentDefaultsHelpFormatter
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=formatter)
    add = parser.add_argument
    add("--documents", type=int, default=1_000_000, help="invoices of 1 KB")
    add("--cores", type=int, default=5, help="for the member; the client gets the rest")
    add("--underway", type=Path, default=ROOT / "build/underway", help="the binary")
    add("--scratch", type=Path, default=tempfile.gettempdir(), help="for the member's data")
    add("--port", type=int, default=27217)
    return parser.parse_args()


def events_a_second(options: argparse.Namespace, uri: str) -> float:
    with pymongo.MongoClient[dict[str, Any]](uri) as client:
        start = client.other.command("insert", "start", documents=[{}])["operationTime"]
        load = [options.underway, "bench", "--uri", uri, "--load-only", "--documents"]
        subprocess.run([*load, str(options.documents)], check=True, capture_output=True)
        began, events = time.monotonic(), 0
        pipeline = [{"$changeStream": {"startAtOperationTime": start}}]
        with client.start_session() as session:
            request = {"aggregate": "invoices", "pipeline": pipeline, "cursor": {"batchSize": 0}}
            cursor = client.bench.command(request, session=session)["cursor"]["id"]
            more = {"getMore": cursor, "collection": "invoices"}
            while events < options.documents:
                reply = client.bench.command(more, session=session, codec_options=RAW)
                events += bytes(reply.raw).count(EVENT_FIELD)
        return events / (time.monotonic() - began)


def main() -> None:
    options = parse_arguments()
    cores = sorted(os.sched_getaffinity(0))
    layout = Layout(options.scratch, options.port, [cores[: options.cores]], cache_gb=8)
    os.sched_setaffinity(0, cores[options.cores :])
    for system in System("MongoDB", installed_mongod(), True), System("Underway", options.underway):
        with tempfile.TemporaryDirectory() as logs, running(system, layout, Path(logs)):
            print(f"{system.name}: {events_a_second(options, layout.uri):.0f} events/s")


if __name__ == "__main__":
    main()
