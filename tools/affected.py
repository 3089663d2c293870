"""Prints the make commands that test what differs from a commit, one on each line.

A unit suite runs if it is built from a changed module or test, which the build's graph tells
exactly. End-to-end tests all use one binary, so they are picked by subject. That is a guess,
and only `.ci/run` runs everything.
"""

import argparse
import subprocess
from pathlib import Path, PurePath

# Folders of tests/e2e, by the path that has changed. The longest match counts.
JOBS = "indexes migrations"
SUBJECTS = {
    "src/aggregate": "queries collections",
    "src/apply": f"writes transactions disks {JOBS}",
    "src/archive": "backups upgrades",
    "src/auth": "security",
    "src/bench": "cli tools",
    "src/catalog": f"collections upgrades {JOBS}",
    "src/cli": "cli backups manual",
    "src/client": "cli mirrors backups",
    "src/collation": "queries indexes",
    "src/column": "indexes queries",
    "src/command": "drivers limits queries writes transactions monitoring manual",
    "src/command/access": "security",
    "src/command/cursors": "queries streams limits",
    "src/command/drivers": "drivers replication",
    "src/coordinator": JOBS,
    "src/effect": "writes streams backups upgrades",
    "src/engine": f"disks recovery upgrades {JOBS}",
    "src/event": "streams",
    "src/expr": "queries",
    "src/filter": "queries",
    "src/fleet": "cli mirrors monitoring",
    "src/index": "indexes queries",
    "src/job": JOBS,
    "src/job/migration": "migrations",
    "src/log": "replication disks recovery",
    "src/mirror": "mirrors",
    "src/project": "queries",
    "src/query": "queries writes",
    "src/raft": "replication recovery",
    "src/replica": "replication recovery disks backups",
    "src/runtime": f"limits disks {JOBS}",
    "src/sort": JOBS,
    "src/store": f"disks recovery queries upgrades {JOBS}",
    "src/text": "queries",
    "src/tls": "security",
    "src/update": "writes queries",
    "src/watch": "streams",
    "src/web": "monitoring",
    "src/wire": "drivers limits",
    "src/write": "writes transactions drivers indexes",
    "tests/cases": "queries",
    "tests/fixtures": "upgrades",
    "tools": "tools",
}
# A change here that has no subject can affect any end-to-end test.
COMMON = ("src", "tests/e2e/support", "tests/conftest.py", "CMakeLists.txt")


def lines(*command: str) -> list[str]:
    return subprocess.check_output(command, text=True).splitlines()


def end_to_end(changed: PurePath) -> list[str]:
    if changed.suffix == ".md":
        return ["tests/e2e/manual"]
    if changed.match("tests/e2e/*/test_*.py") or changed.match("tests/faults/test_*.py"):
        return [str(changed)] if Path(changed).exists() else []
    if changed.is_relative_to("tests/faults"):
        return ["tests/faults"]
    if subject := next((SUBJECTS[str(p)] for p in changed.parents if str(p) in SUBJECTS), None):
        return [f"tests/e2e/{folder}" for folder in subject.split()]
    return ["tests/e2e", "tests/faults"] if any(map(changed.is_relative_to, COMMON)) else []


def library(path: PurePath) -> tuple[str, ...]:
    """The folder whose files are built together. A header counts as its sources do."""
    return path.parts[: 3 if path.is_relative_to("tests/unit") else 2]


def suites(build: Path, changed: list[PurePath]) -> list[str]:
    def libraries(program: str) -> set[tuple[str, ...]]:
        inputs = map(PurePath, lines("ninja", "-C", str(build), "-t", "inputs", program))
        own = (path for path in inputs if path.is_relative_to(Path.cwd()))
        return {library(path.relative_to(Path.cwd())) for path in own}

    targets = (
        line.partition(":")[0] for line in lines("ninja", "-C", str(build), "-t", "targets", "all")
    )
    programs = [name for name in targets if name.endswith("_test") and "/" not in name]
    touched = {library(path) for path in changed if path.suffix in (".cc", ".h")}
    return [program for program in [*programs, "simulate"] if touched & libraries(program)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build", type=Path, help="a configured build directory")
    parser.add_argument("base", help="the commit to compare the working tree with")
    options = parser.parse_args()
    names = lines("git", "diff", "--name-only", "--no-renames", options.base)
    names += lines("git", "ls-files", "--others", "--exclude-standard")
    changed = list(map(PurePath, names))
    if programs := suites(options.build, changed):
        print(f"test-unit 'SUITES={' '.join(programs)}'")
    picked = {PurePath(tests) for path in changed for tests in end_to_end(path)}
    if tests := sorted(str(each) for each in picked if picked.isdisjoint(each.parents)):
        print(f"test-e2e 'TESTS={' '.join(tests)}'")


if __name__ == "__main__":
    main()
