"""Times the invoices' index on an idle PostgreSQL and an idle Underway, in turn on the same cores.

PostgreSQL gets the same invoices with a plain column for each field, a parallel worker for each
core, and as much sort memory as a job has. It writes no log for the index.
"""

import contextlib
import csv
import io
import json
import os
import statistics
import subprocess
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import pymongo
from build_cost import INVOICE_INDEX, process_pool, serving
from compare_tables import markdown, number, ratio
from pinned_sets import START_SECONDS, Layout, System, pinned, scratch_directory
from shapes import Document

COPY_BATCH = 50_000
NOBODY = 65534
COLUMNS = {
    **dict.fromkeys(["_id", "total", "paid", "check"], "bigint"),
    **dict.fromkeys(["issued", "due"], "timestamp"),
    **dict.fromkeys(["rev", "firm"], "integer"),
    **dict.fromkeys(["status", "number", "currency", "note"], "text"),
    **dict.fromkeys(["customer", "tags", "lines"], "json"),
    "pdfHash": "bytea",
}


@dataclass(frozen=True)
class PostgreSQL:
    programs: Path
    port: int

    def sql(self, statement: str, rows: str = "") -> str:
        command = [str(self.programs / "psql"), "-XAtq", "-h", "127.0.0.1", "-U", "postgres"]
        command += ["-p", str(self.port), "-c", statement]
        return subprocess.check_output(command, input=rows, text=True).strip()

    def copy(self, uri: str, first: int) -> None:
        rows = io.StringIO()
        with pymongo.MongoClient[Document](uri) as client:
            for row in client.bench.invoices.find(
                {"_id": {"$gte": first, "$lt": first + COPY_BATCH}}
            ):
                row["pdfHash"] = "\\x" + row["pdfHash"].hex()
                csv.writer(rows).writerow(
                    json.dumps(row[name]) if kind == "json" else row[name]
                    for name, kind in COLUMNS.items()
                )
        self.sql("COPY invoices FROM STDIN (FORMAT csv)", rows.getvalue())

    def load(self, uri: str, documents: int) -> None:
        columns = ", ".join(f'"{name}" {kind}' for name, kind in COLUMNS.items())
        self.sql(f"CREATE TABLE invoices ({columns}, PRIMARY KEY (_id))")
        with process_pool() as pool:
            for copy in [
                pool.submit(self.copy, uri, i) for i in range(0, documents + 1, COPY_BATCH)
            ]:
                copy.result()
        self.sql("VACUUM (FREEZE, ANALYZE) invoices")
        self.sql("CHECKPOINT")
        if (count := int(self.sql("SELECT count(*) FROM invoices"))) != documents:
            raise SystemExit(f"PostgreSQL has {count} invoices of {documents}")

    def build(self) -> float:
        began = time.monotonic()
        self.sql(f"CREATE INDEX CONCURRENTLY due ON invoices ({', '.join(INVOICE_INDEX.key)})")
        seconds = time.monotonic() - began
        self.sql("DROP INDEX due")
        return seconds


@contextlib.contextmanager
def running_postgresql(programs: Path, layout: Layout, directory: Path) -> Iterator[PostgreSQL]:
    cores, port = layout.member_cores[0], layout.first_port + 1
    directory.mkdir()
    user = []
    if os.geteuid() == 0:  # It refuses to run as root.
        directory.parent.chmod(0o755)
        os.chown(directory, NOBODY, NOBODY)
        user = ["setpriv", f"--reuid={NOBODY}", f"--regid={NOBODY}", "--clear-groups"]
    create = [str(programs / "initdb"), "--no-locale", "-A", "trust", "-U", "postgres"]
    subprocess.run([*user, *create, directory], check=True, stdout=subprocess.DEVNULL, cwd="/")
    settings = {
        "port": port,
        "listen_addresses": "127.0.0.1",
        "unix_socket_directories": "",
        "shared_buffers": f"{int(layout.cache_gb * 1024)}MB",
        "maintenance_work_mem": "512MB",
        "max_parallel_maintenance_workers": len(cores) - 1,
        "wal_level": "minimal",
        "max_wal_senders": 0,
        "log_min_messages": "fatal",
    }
    command = [str(programs / "postgres"), "-D", str(directory)]
    command += [f"--{name}={value}" for name, value in settings.items()]
    with subprocess.Popen([*user, *pinned(cores, command)], cwd="/") as process:
        try:
            ready = [str(programs / "pg_isready"), "-q", "-h", "127.0.0.1", "-p", str(port)]
            deadline = time.monotonic() + START_SECONDS
            while subprocess.call(ready) != 0:
                if process.poll() is not None or time.monotonic() > deadline:
                    raise SystemExit("PostgreSQL did not start")
                time.sleep(0.2)
            yield PostgreSQL(programs, port)
        finally:
            process.terminate()


def idle_builds(
    programs: Path, systems: list[System], layout: Layout, documents: int, runs: int
) -> str:
    """`layout` has one member. The first of the systems is Underway."""
    with contextlib.ExitStack() as stack:
        data = Path(stack.enter_context(scratch_directory(layout)))
        postgresql = stack.enter_context(running_postgresql(programs, layout, data / "PostgreSQL"))
        servers = []
        for port, system in enumerate(systems, postgresql.port + 1):
            own = Layout(data, port, layout.member_cores, layout.cache_gb)
            servers.append(stack.enter_context(serving(system, own, data)))
            servers[-1].load(INVOICE_INDEX.collection, documents)
        postgresql.load(servers[0].uri, documents)
        name = f"PostgreSQL {postgresql.sql('SHOW server_version')}"
        times: dict[str, list[float]] = {name: [], **{system.name: [] for system in systems}}
        for _ in range(runs):
            times[name].append(postgresql.build())
            for server in servers:
                server.settle()
                times[server.system.name].append(server.build(INVOICE_INDEX).seconds)
                server.settle()
    rows = [["", "Time to a live index, s: median (each run)", "Gain over PostgreSQL"]]
    for system_name, own_times in times.items():
        median = statistics.median(own_times)
        each = f"{number(median)} ({'; '.join(map(number, own_times))})"
        rows.append([system_name, each, ratio(statistics.median(times[name]), median)])
    return f"{documents:,} invoices on one idle member.\n\n{markdown(rows)}"
