"""Measures, from outside the processes, what migrating an idle set costs for each document.

The members migrate to format 2, back, and to format 2 again. The first migration also flushes the
end of the load, which adds to its cost and its peak. Processor time and bytes are those of all
members together, from /proc, until they are idle again. The peak is of the member whose files grew
most. Every member is then checked with `validate`.
"""

import argparse
import contextlib
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import pymongo
from build_cost import INVOICE_INDEX, ROOT, Server
from pinned_sets import Layout, System, running
from shapes import Document

FORMATS = {2: ["--cluster-by=firm"], 1: []}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--underway", type=Path, default=ROOT / "build/underway")
    add("--documents", type=int, default=3_000_000, help="invoices of 1 KB")
    add("--members", type=int, default=5)
    add("--cores", type=int, default=4, help="for each member")
    add("--scratch", type=Path, default=tempfile.gettempdir(), help="for the members' data")
    add("--port", type=int, default=27217, help="the first member's")
    return parser.parse_args()


def store_bytes(member: Path) -> int:
    sizes = {}
    for folder, _, names in os.walk(member / "store"):  # Folders come and go, which rglob minds.
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                status = Path(folder, name).stat()
                sizes[status.st_ino] = status.st_size
    return sum(sizes.values())


def migrate(servers: list[Server], directories: list[Path], to: int, documents: int) -> str:
    for server in servers:
        server.settle()
    before = [server.spent() for server in servers]
    sizes = [store_bytes(directory) for directory in directories]
    command = [str(servers[0].system.binary), "migrate", f"--uri={servers[0].uri}", f"--to={to}"]
    peak = 1.0
    with subprocess.Popen([*command, "bench.invoices", *FORMATS[to]], stdout=sys.stderr) as run:
        while run.poll() is None:
            peak = max(peak, *(store_bytes(d) / s for d, s in zip(directories, sizes, strict=True)))
            time.sleep(0.1)
    seconds = time.monotonic() - before[0].seconds
    for server in servers:
        server.settle()
    costs = [server.spent().less(earlier) for server, earlier in zip(servers, before, strict=True)]
    for server in servers:
        nearest = pymongo.ReadPreference.NEAREST
        valid = server.client.bench.command("validate", "invoices", read_preference=nearest)[
            "valid"
        ]
        stats = server.client.bench.command("collStats", "invoices", read_preference=nearest)
        if run.returncode != 0 or not valid or stats["storageFormat"] != to:
            sys.exit(f"the migration to format {to} went wrong")
    micros = [1e6 * cost.cpu_seconds / documents for cost in costs]
    moved = sum(cost.moved_bytes for cost in costs) / documents
    each = " + ".join(f"{share:.1f}" for share in micros)
    return (
        f"to {to}: {seconds:.1f} s, {sum(micros):.1f} µs ({each}), {moved:.0f} B, peak {peak:.2f}x"
    )


def main() -> None:
    options = parse_arguments()
    cores = sorted(os.sched_getaffinity(0))
    slices = [cores[i * options.cores :][: options.cores] for i in range(options.members)]
    layout = Layout(options.scratch, options.port, slices, cache_gb=0)
    system = System("underway", options.underway.resolve())
    with contextlib.ExitStack() as stack:
        data = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.scratch)))
        servers = []
        for member in stack.enter_context(running(system, layout, data, kept=data)):
            client = pymongo.MongoClient[Document](member.address, directConnection=True)
            servers.append(
                Server(system, layout.uri, member.process.pid, stack.enter_context(client))
            )
        servers[0].load(INVOICE_INDEX.collection, options.documents)
        directories = [data / str(i) for i in range(options.members)]
        for to in (2, 1, 2):
            print(migrate(servers, directories, to, options.documents), flush=True)


if __name__ == "__main__":
    main()
