"""A user's day: mirror in, serve, build, replace a member, migrate, lose a zone and restore.

This is the clients' part. The members and their faults are machine.py's. Each step prints a line
of JSON, and leaves its commands' output in --out. The exit code is 0 if every check passed.
"""

import argparse
import contextlib
import json
import shutil
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from pathlib import Path
from typing import TypeVar

import day_record
from day_record import Baseline, Consumer, Writer, connect
from pymongo.errors import PyMongoError
from report import Record

COLLECTION = "bench.invoices"
PATIENCE_SECONDS = 1800
TRIES = 5
T = TypeVar("T")


def wait_for(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {PATIENCE_SECONDS} s")
        time.sleep(0.5)


def through_kills(read: Callable[[], T]) -> T:
    """A long read dies with its member."""
    for _ in range(4 * TRIES):
        with contextlib.suppress(PyMongoError):
            return read()
    return read()


class Day:
    def __init__(self, options: argparse.Namespace, processes: contextlib.ExitStack) -> None:
        self.options, self.processes = options, processes
        self.out: Path = options.out
        self.to_set = ["--uri", options.uri]
        self.failed: list[str] = []

    @contextlib.contextmanager
    def step(self, name: str) -> Iterator[Record]:
        began = time.time()
        result: Record = {"ok": True}
        try:
            yield result
        except (subprocess.SubprocessError, PyMongoError, TimeoutError) as error:
            result |= {"ok": False, "error": str(error)}
        if not result["ok"]:
            self.failed.append(name)
        line = {"step": name, "began": round(began, 1), "seconds": round(time.time() - began, 1)}
        print(json.dumps(line | result), flush=True)

    def launch(self, name: str, *arguments: object) -> subprocess.Popen[bytes]:
        with (
            (self.out / f"{name}.out").open("a") as out,
            (self.out / f"{name}.err").open("a") as err,
        ):
            process = subprocess.Popen(["underway", *map(str, arguments)], stdout=out, stderr=err)
        self.processes.callback(process.kill)
        return process

    def run(self, name: str, *arguments: object) -> int:
        """Repeats a command that fails, as an operator would. Returns the number of tries."""
        for tries in range(1, TRIES + 1):
            if self.launch(name, *arguments).wait(PATIENCE_SECONDS) == 0:
                return tries
            time.sleep(5)
        raise subprocess.SubprocessError(f"{name} failed {TRIES} times")

    @staticmethod
    def ask(*arguments: object) -> Record:
        """Empty if the command fails."""
        done = subprocess.run(["underway", *map(str, arguments), "--json"], capture_output=True)
        return dict(json.loads(done.stdout)) if done.returncode == 0 else {}

    def traffic(self, name: str, uri: str, rate: int, *flags: str) -> subprocess.Popen[bytes]:
        progress = self.out / f"{name}.jsonl"
        process = self.launch(
            name,
            *("bench", "--uri", uri, "--json", "--reuse", "--balance", "--job=none", *flags),
            *("--documents", self.options.documents, "--document-bytes=200", "--sessions=512"),
            *("--rate", rate, "--rate-file", self.out / f"{name}.rate", "--seconds=86400"),
            *("--progress-file", progress, "--request-seed", int(time.time())),
        )
        wait_for(lambda: process.poll() is not None or (progress.exists() and progress.read_text()))
        if process.poll() is not None:
            raise subprocess.SubprocessError(f"the generator exited: see {name}.err")
        return process

    def mirror_in(self) -> None:
        ends = ["--from", self.options.source, "--to", self.options.uri, "--db=bench"]
        status = ["mirror", "status", "--to", self.options.uri]
        with self.step("mirror copy") as result:
            result["checkTries"] = self.run("mirror-check", "mirror", "check", *ends)
            mirror = self.launch("mirror", "mirror", "run", *ends)
            old = self.traffic("source", self.options.source, self.options.rate // 4, "--no-audit")
            result["killedIn"] = self.ask(*status).get("phase")
            mirror.kill()
            mirror = self.launch("mirror", "mirror", "run", *ends)
            wait_for(lambda: mirror.poll() or self.ask(*status).get("phase") == "following")
        with self.step("mirror finish") as result:
            result["tries"] = self.run("mirror-finish", "mirror", "finish", *ends)
            (self.out / "source.rate").write_text("stop")
            old.wait(PATIENCE_SECONDS)  # It fails, because the source now refuses its writes.
            wrong = json.loads((self.out / "source.out").read_text())["wrong"]
            result["ok"] = mirror.wait(PATIENCE_SECONDS) == 0 and wrong == 0

    def change(self) -> float:
        """Returns a time in the middle of the migration."""
        index = ["index", "create", COLLECTION, *self.to_set]
        with self.step("index") as result:
            result["tries"] = self.run("index", *index, "firm,status,due", "--name=due")
        with self.step("unique index") as result:
            result["tries"] = self.run("unique", *index, "number", "--unique")
        with self.step("replace a member") as result:
            result["addTries"] = self.run("add", "member", "add", self.options.new, *self.to_set)
            remove = ["member", "remove", self.options.old, *self.to_set]
            result["removeTries"] = self.run("remove", *remove)
        began = time.time()
        with self.step("migrate") as result:
            migrate = ["migrate", COLLECTION, "--to=2", "--cluster-by=firm", *self.to_set]
            result["tries"] = self.run("migrate", *migrate)
        return (began + time.time()) / 2

    def restore(self, at: float, check: Callable[[day_record.Client, float], Record]) -> None:
        at_ms = int(at * 1000)
        when = datetime.fromtimestamp(at_ms / 1000, UTC).isoformat(timespec="milliseconds")
        directory, address = self.options.restore, self.options.restore_address
        with self.step(f"restore to {when}") as result:
            began = time.time()
            restore = ["restore", self.options.archive, "--dir", directory, "--at", when]
            result["tries"] = self.run("restore", *restore)
            result["restoreSeconds"] = round(time.time() - began, 1)
            serve = ["--dir", directory, "--listen", address, "--members", address]
            member = self.launch("restored", "serve", "--set=restored", *serve)
            try:
                result |= check(connect(address, serverSelectionTimeoutMS=600_000), at_ms)
            finally:
                member.kill()
                member.wait()
                shutil.rmtree(directory)

    def live(self) -> None:
        options, client = self.options, connect(self.options.uri)
        self.mirror_in()
        if self.failed:
            return
        pool = ThreadPoolExecutor()
        source = pool.submit(day_record.totals, connect(options.source))
        archive = ["archive", "run", options.archive, *self.to_set]
        with self.step("start the archive, the stream and the traffic"):
            archiver = self.launch("archive", *archive)
            baseline = through_kills(lambda: Baseline.of(client))
            consumer, writer = Consumer(options.uri, self.out / "events"), Writer(options.uri)
            traffic = self.traffic("traffic", options.uri, options.rate, "--status-share=0.001")
            wait_for(lambda: self.ask("archive", "status", options.archive))
        with self.step("the copy equals the source") as result:
            result |= {"ok": source.result() == baseline.totals} | baseline.totals
        archiver.kill()
        archiver.wait()
        archiver = self.launch("archive", *archive)
        in_migration = self.change()

        def check(member: day_record.Client, at_ms: float) -> Record:
            wait_for(lambda: consumer.reached_ms >= at_ms or not consumer.is_alive())
            stream = day_record.replay(baseline, self.out / "events", at_ms)
            return day_record.compare(member, stream, list(writer.transactions), at_ms)

        first_restore = pool.submit(self.restore, in_migration, check)
        with self.step("lose a zone"):
            print(f"Lose a zone, bring it back, end the faults, and create {self.out}/calm.")
            wait_for((self.out / "calm").exists)
            in_outage = time.time() - options.outage_ago
            wait_for(lambda: self.ask("status", *self.to_set))
        first_restore.result()
        second_restore = pool.submit(self.restore, in_outage, check)
        with self.step("audit every member") as result:
            writer.end()
            (self.out / "traffic.rate").write_text("stop")
            result["ok"] = traffic.wait(PATIENCE_SECONDS) == 0
        with self.step("the stream equals the set") as result:
            ended_ms = time.time() * 1000
            time.sleep(1)
            client.bench.end.insert_one({"_id": 0})
            result |= check(client, ended_ms) | {"stream": consumer.figures}
            result["unacknowledged"] = sum(not t.acknowledged_ms for t in writer.transactions)
            result["ok"] &= consumer.is_alive() and not consumer.figures["outOfOrder"]
        with self.step("compare the members") as result:
            verify = ["index", "verify", "--docs-per-second=0", *self.to_set]
            result["ok"] = self.launch("verify", *verify).wait(PATIENCE_SECONDS) == 0
        second_restore.result()
        with self.step("verify the archive") as result:
            archiver.terminate()
            result["archiverExit"] = archiver.wait(PATIENCE_SECONDS)
            result["archive"] = self.ask("archive", "verify", options.archive)
            result["ok"] = bool(result["archive"]) and result["archiverExit"] == 0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--source", required=True, help="the URI of a set that `underway bench` has loaded")
    add("--documents", type=int, required=True, help="as loaded, with --document-bytes 200")
    add("--uri", required=True, help="of the new set, which is empty")
    add("--rate", type=int, default=12_000, help="operations a second; the source gets a quarter")
    add("--old", required=True, help="the member to replace")
    add("--new", required=True, help="its replacement, which is running")
    add("--archive", type=Path, required=True, help="a new directory")
    add("--restore", type=Path, required=True, help="a new directory, which is removed again")
    add("--restore-address", required=True, help="a free HOST:PORT on loopback")
    add("--outage-ago", type=float, default=60, help="restores to so many seconds before `calm`")
    add("--out", type=Path, required=True, help="a new directory")
    options = parser.parse_args()
    options.out.mkdir(parents=True)
    with contextlib.ExitStack() as processes:
        day = Day(options, processes)
        day.live()
    print(json.dumps({"failed": day.failed}))
    raise SystemExit(bool(day.failed))


if __name__ == "__main__":
    main()
