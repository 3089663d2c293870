"""The clients' part of a fleet run. Leaves each command's JSON and progress in --out."""

import argparse
import contextlib
import json
import re
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pymongo
from report import Record
from sets import read_sets

DATABASE, NAME = "bench", "invoices"
COLLECTION = f"{DATABASE}.{NAME}"
INDEX = "firm_1_status_1_due_1"
PATIENCE_SECONDS = 120  # For a member that was down when its set finished.
ROLLOUTS = {
    "index": ["index", "create", COLLECTION, "firm,status,due"],
    "migrate": ["migrate", COLLECTION, "--to", "2", "--cluster-by", "firm"],
}


def launch(options: argparse.Namespace, name: str, arguments: list[str]) -> subprocess.Popen[bytes]:
    with (
        (options.out / f"{name}.json").open("w") as result,
        (options.out / f"{name}.txt").open("w") as progress,
    ):
        return subprocess.Popen(
            [options.underway, *arguments, "--json"],
            stdout=result,
            stderr=progress,
            # A shell's background jobs inherit an ignored SIGINT.
            preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
        )


def bench(options: argparse.Namespace) -> bool:
    mine = read_sets(options.sets)[options.part :: options.parts]
    runs = [
        launch(options, f"{options.name}-{each.name}", ["bench", "--uri", each.uri, *options.flags])
        for each in mine
    ]
    failed = [each.name for each, run in zip(mine, runs, strict=True) if run.wait() != 0]
    print(json.dumps({"run": options.name, "sets": len(mine), "failed": failed}))
    return not failed


def sets_done(progress: Path) -> int:
    return max(map(int, re.findall(r"(\d+) of \d+ sets done", progress.read_text())), default=0)


def attempt(options: argparse.Namespace, rollout: str, interrupt: bool) -> int:
    """Runs one fleet command, perhaps only until a quarter of the sets are done."""
    name = f"{rollout}-{'interrupted' if interrupt else 'again'}"
    began = time.time()
    flags = [f"--sets={options.sets}", f"--parallel={options.parallel}"]
    run = launch(options, name, ["fleet", *ROLLOUTS[rollout], *flags])
    if interrupt:
        quarter = len(read_sets(options.sets)) / 4
        while run.poll() is None and sets_done(options.out / f"{name}.txt") < quarter:
            time.sleep(0.1)
        run.send_signal(signal.SIGINT)
    code = run.wait()
    announce(name, began, exit=code)
    return code


def announce(name: str, began: float, **outcome: object) -> None:
    line = {"run": name, "began": round(began, 1), "seconds": round(time.time() - began, 1)}
    print(json.dumps(line | outcome), flush=True)


def has_both(address: str, deadline: float) -> bool:
    """Waits for one member to report the new index and format itself."""
    client: pymongo.MongoClient[Record]
    with pymongo.MongoClient(address, directConnection=True, timeoutMS=5000) as client:
        while time.time() < deadline:
            with contextlib.suppress(pymongo.errors.PyMongoError):
                migrated = client[DATABASE].command("collStats", NAME)["storageFormat"] == 2
                if migrated and INDEX in client[DATABASE][NAME].index_information():
                    return True
            time.sleep(0.5)
    return False


def everywhere(options: argparse.Namespace) -> bool:
    began = time.time()
    members = [address for each in read_sets(options.sets) for address in each.addresses]
    with ThreadPoolExecutor(64) as pool:
        done = list(pool.map(lambda member: has_both(member, began + PATIENCE_SECONDS), members))
    lacking = [member for member, ok in zip(members, done, strict=True) if not ok]
    announce("everywhere", began, members=len(members), lacking=lacking)
    return not lacking


def roll_out(options: argparse.Namespace) -> bool:
    """Fails also if a first attempt ends by itself: then nothing was interrupted."""
    codes = [(attempt(options, each, True), attempt(options, each, False)) for each in ROLLOUTS]
    return everywhere(options) and all(pair == (-signal.SIGINT, 0) for pair in codes)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sets", type=Path, required=True, help="one URI a line")
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--underway", default="underway", help="the binary")
    commands = parser.add_subparsers(required=True)

    command = commands.add_parser("bench", help="run `underway bench` on many sets at once")
    command.set_defaults(act=bench)
    command.add_argument("--parts", type=int, default=1, help="machines that divide the sets")
    command.add_argument("--part", type=int, default=0, help="which of them this is")
    command.add_argument("name", help="begins the names of the reports")
    command.add_argument("flags", nargs=argparse.REMAINDER)
    command = commands.add_parser("roll-out", help="an index, then a migration, each interrupted")
    command.set_defaults(act=roll_out)
    command.add_argument("--parallel", type=int, default=4)

    options = parser.parse_args()
    options.out.mkdir(parents=True, exist_ok=True)
    raise SystemExit(0 if options.act(options) else 1)


if __name__ == "__main__":
    main()
