"""Runs MongoDB and Underway in turn, on the same cores, data, traffic and commit quorum.

Prints the table, and leaves it in --out with a latency plot and every run's report. Each run
starts a fresh set, fills it and warms it. With --queries, each system is loaded once and restarted.
The fixed rate is half of MongoDB's peak, measured first. Last, one idle member builds the index
in turn with PostgreSQL.
"""

import argparse
import contextlib
import dataclasses
import json
import os
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

from compare_postgresql import idle_builds
from compare_tables import PEAK_MEASURES, Run, build_table, main_table, queries_table
from latency_plot import Report
from pinned_sets import Layout, System, pinned, running, scratch_directory, warm

ROOT = Path(__file__).resolve().parents[1]
MONGODB_VERSION = "7.0.34"
POSTGRESQL_VERSION = "18"
MIN_GENERATOR_CORES = 2


def numbers(text: str) -> list[int]:
    return [int(word) for word in text.split(",")]


def parse_arguments() -> argparse.Namespace:
    formatter = argparse.ArgumentDefaultsHelpFormatter
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=formatter)
    add = parser.add_argument
    add("--documents", type=int, default=10_000_000, help="invoices of 1 KB")
    add("--queries", type=numbers, help="instead, time each kind of query at these sizes, N,N")
    add("--keep-data", type=Path, help="with --queries: load into this directory, or reuse it")
    add("--members", type=int, default=5, help="in each set")
    add("--cores", type=int, default=3, help="for each member; the generator gets the rest")
    add("--cache-gb", type=float, default=14, help="for each member of either system")
    add("--runs", type=int, default=3, help="of each system")
    add("--seconds", type=float, default=20, help="of each measured period")
    add("--warm-up", type=float, default=10, help="seconds of traffic before each")
    add("--sessions", type=numbers, default="64,256,1024", help="to try for the peak")
    add("--rate", type=int, help="the fixed rate, if MongoDB's peak is known")
    add("--no-peak", action="store_true", help="time only the builds")
    add("--job", choices=["index", "unique", "none"], default="index", help="the build, if any")
    add("--underway", type=Path, default=ROOT / "build/underway", help="also the generator")
    add("--baseline", type=Path, action="append", default=[], help="an older Underway; may repeat")
    add("--mongod", type=Path, help=f"by default {MONGODB_VERSION}, installed from conda-forge")
    add("--postgres", type=Path, help=f"by default {POSTGRESQL_VERSION}, from conda-forge too")
    add("--beside", choices=["mongodb", "postgresql"], help="only this one")
    add("--scratch", type=Path, default=tempfile.gettempdir(), help="for the members' data")
    add("--port", type=int, default=27217, help="the first member's")
    add("--out", type=Path, default=ROOT / "build/compare", help="for the results")
    return parser.parse_args()


def installed(package: str, version: str, program: str) -> Path:
    prefix = ROOT / "build" / package
    if not (prefix / "bin" / program).exists():
        create = ["micromamba", "create", "-qy", "-p", str(prefix), "-c", "conda-forge"]
        subprocess.run([*create, f"{package}={version}"], check=True)
    return prefix / "bin" / program


def installed_mongod() -> Path:
    return installed("mongodb", MONGODB_VERSION, "mongod")


def underways(options: argparse.Namespace) -> list[System]:
    older = [System(f"baseline{n}", path) for n, path in enumerate(options.baseline, 1)]
    return [System("Underway", options.underway), *older]


def version_of(system: System) -> str:
    return subprocess.check_output([system.binary, "--version"], text=True).splitlines()[0]


def run_bench(
    options: argparse.Namespace,
    layout: Layout,
    cores: list[int],
    label: str,
    documents: int,
    flags: tuple[object, ...],
) -> Report:
    """One run of the generator. A wrong answer or a failed request ends the comparison."""
    print(f"{label}...", file=sys.stderr, flush=True)
    command = [options.underway, "bench", "--json", "--reuse", "--uri", layout.uri]
    command += ["--documents", documents, "--threads", min(8, len(cores))]
    command += ["--warm-up", options.warm_up, "--seconds", options.seconds, *flags]
    result = subprocess.run(pinned(cores, list(map(str, command))), capture_output=True, text=True)
    path = options.out / f"{label}.json"
    path.write_text(result.stdout)
    if result.returncode != 0:
        sys.exit(f"{label} failed; see {path}\n{result.stderr[-1000:]}")
    report: Report = json.loads(result.stdout)
    return report


class Comparison:
    def __init__(self, options: argparse.Namespace, seed: Path) -> None:
        self.options = options
        self.seed = seed
        cores = sorted(os.sched_getaffinity(0))
        used = options.members * options.cores
        if len(cores) < used + MIN_GENERATOR_CORES:
            sys.exit(f"this takes {used + MIN_GENERATOR_CORES} cores, and there are {len(cores)}")
        slices = [cores[i : i + options.cores] for i in range(0, used, options.cores)]
        self.layout = Layout(options.scratch, options.port, slices, options.cache_gb)
        self.generator_cores = cores[used:]
        self.systems = [
            System("MongoDB", options.mongod or installed_mongod(), is_mongodb=True),
            *underways(options),
        ]

    def bench(self, label: str, documents: int, *flags: object) -> Report:
        return run_bench(self.options, self.layout, self.generator_cores, label, documents, flags)

    def load_seed(self) -> None:
        """MongoDB loads slowly, so it does so once, as one member with all the members' cores."""
        options, cores = self.options, sum(self.layout.member_cores, [])
        alone = dataclasses.replace(self.layout, member_cores=[cores])
        with running(self.systems[0], alone, options.out, kept=self.seed):
            load = ("--load-only",)
            run_bench(options, alone, self.generator_cores, "MongoDB-seed", options.documents, load)

    @contextlib.contextmanager
    def loaded(self, system: System, label: str) -> Iterator[None]:
        seed = self.seed / "0" if system.is_mongodb else None
        with running(system, self.layout, self.options.out, seed=seed):
            if not seed:
                self.bench(f"{label}-load", self.options.documents, "--load-only")
            warm(self.layout, self.options.documents)
            yield

    def peak(self, label: str) -> Report:
        """Every answer is checked, but only the last try ends with the slow audit."""
        reports = []
        for sessions in self.options.sessions:
            flags = ["--job=none", f"--sessions={sessions}"]
            flags += [] if sessions == self.options.sessions[-1] else ["--no-audit"]
            reports.append(self.bench(f"{label}-peak{sessions}", self.options.documents, *flags))
        return max(reports, key=lambda report: float(report["before"]["perSecond"]))

    def fixed_rate(self) -> int:
        with self.loaded(self.systems[0], "MongoDB-0"):
            return int(self.peak("MongoDB-0")["before"]["perSecond"] / 2)

    def turns(self) -> list[tuple[System, str]]:
        rounds = range(1, self.options.runs + 1)
        return [(system, f"{system.name}-{i}") for i in rounds for system in self.systems]

    def peaks(self) -> str:
        runs: dict[str, list[Run]] = {system.name: [] for system in self.systems}
        for system, label in self.turns():
            with self.loaded(system, label):
                runs[system.name].append(Run({}, self.peak(label)))
        return f"{self.options.documents:,} invoices.\n\n{main_table(runs, PEAK_MEASURES)}"

    def main_job(self) -> str:
        options = self.options
        self.load_seed()
        if options.job == "none":
            return self.peaks()
        rate = options.rate or self.fixed_rate()
        flags = [f"--rate={rate}", f"--job={options.job}", "--after=5", "--sessions=1024"]
        runs: dict[str, list[Run]] = {system.name: [] for system in self.systems}
        for system, label in self.turns():
            with self.loaded(system, label):
                # The build comes first: at its peak, the faster system would insert more.
                build = self.bench(f"{label}-build", options.documents, *flags)
                runs[system.name].append(Run(build, {} if options.no_peak else self.peak(label)))
        return build_table(runs, options.out / "latency.svg")

    def queries(self, documents: int) -> tuple[str, bool]:
        reports: dict[str, list[Report]] = {system.name: [] for system in self.systems}
        with scratch_directory(self.layout) as scratch:
            for system, label in self.turns():
                data = Path(self.options.keep_data or scratch) / f"{system.name}-{documents}"
                with running(system, self.layout, self.options.out, data):
                    report = self.bench(f"{label}-queries{documents}", documents, "--queries")
                    reports[system.name].append(report)
        table, same = queries_table(reports)
        return f"{documents:,} invoices.\n\n{table}", same

    def run(self) -> bool:
        options = self.options
        versions = "; ".join(f"{system.name}: {version_of(system)}" for system in self.systems)
        setting = f"{options.members} members, each with {options.cores} cores"
        heading = f"{versions}. {setting} and a {options.cache_gb:g} GB cache.\n"
        sections = list(map(self.queries, options.queries or [])) or [(self.main_job(), True)]
        text = "\n".join([heading, *(section for section, _ in sections)])
        (options.out / ("queries.md" if options.queries else "table.md")).write_text(text)
        print(text)
        return all(same for _, same in sections)


def beside_postgresql(options: argparse.Namespace) -> None:
    postgres = options.postgres or installed("postgresql", POSTGRESQL_VERSION, "postgres")
    cores = sorted(os.sched_getaffinity(0))[: options.cores]
    layout = Layout(options.scratch, options.port, [cores], options.cache_gb)
    text = idle_builds(postgres.parent, underways(options), layout, options.documents, options.runs)
    (options.out / "postgresql.md").write_text(text)
    print(text)


def main() -> None:
    options = parse_arguments()
    options.out.mkdir(parents=True, exist_ok=True)
    if options.beside != "postgresql":
        with tempfile.TemporaryDirectory(prefix="compare-", dir=options.scratch) as seed_directory:
            if not Comparison(options, Path(seed_directory)).run():
                sys.exit("the systems' answers differ")
    if options.beside != "mongodb" and options.job == "index" and not options.queries:
        beside_postgresql(options)


if __name__ == "__main__":
    main()
