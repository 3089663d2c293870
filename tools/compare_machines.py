"""The comparison of compare.py, with each member and generator on a machine of its own.

Start `member` on each member's machine and `generator` on each generator's, all with the same
options before that word. Every machine then works through the same list of turns. A turn restarts
one system on the data that it kept, warms it, times a build and then finds its peak. The first
generator prints the tables. Members run without authentication, so use a private network.
"""

import argparse
import os
import time
from pathlib import Path

from compare import numbers
from compare_generator import Generator
from compare_turns import Turn, has_ended, turns
from pinned_sets import Member, System, pinned

POLL_SECONDS = 1


def words(text: str) -> tuple[str, ...]:
    return tuple(text.split(","))


def parse_arguments() -> argparse.Namespace:
    formatter = argparse.ArgumentDefaultsHelpFormatter
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=formatter)
    add = parser.add_argument
    add("--name", required=True, help="of this comparison; use a new one each time")
    add("--hosts", type=words, required=True, help="the members' machines, HOST,HOST")
    add("--generators", type=int, default=1, help="machines that share the peak load")
    add("--underway", type=Path, required=True, help="also the generator")
    add("--mongod", type=Path, help="without it, give --rates")
    add("--baseline", type=Path, help="an older Underway, to run as a further system")
    add("--documents", type=int, default=10_000_000, help="invoices of 1 KB")
    add("--loaded", action="store_true", help="an earlier comparison has loaded every system")
    add("--cores", type=numbers, default="8,3", help="for each member; one table for each")
    add(
        "--rates", type=numbers, help="the fixed rate for each of those, if MongoDB's peak is known"
    )
    add("--cache-gb", type=float, default=14, help="for each member of every system")
    add("--runs", type=int, default=3, help="of each system")
    add("--seconds", type=float, default=20, help="of each measured period")
    add("--warm-up", type=float, default=10, help="seconds of traffic before each")
    add("--sessions", type=numbers, default="256,1024", help="in all, to try for the peak")
    add("--no-peak", action="store_true", help="time only the builds; give --rates")
    add("--port", type=int, default=7017, help="Underway's; the others take the next two")
    add("--out", type=Path, required=True, help="for reports and logs")
    parts = parser.add_subparsers(required=True)
    part = parts.add_parser("member", help="run each turn's server")
    part.set_defaults(act=serve_turns)
    part.add_argument("--host", required=True, help="this machine's name in --hosts")
    part.add_argument("--data", type=Path, required=True, help="holds a directory for each system")
    part = parts.add_parser("generator", help="run each turn's traffic")
    part.set_defaults(act=lambda options, own: Generator(options).run(own))
    part.add_argument("--part", type=int, default=0, help="which generator this is, from 0")
    part.add_argument("--host", help="its name in --hosts, if this is a member's machine")
    options = parser.parse_args()
    if not options.mongod and not options.baseline:
        parser.error("give --mongod, --baseline or both")
    rates_given = options.rates or options.no_peak or not options.mongod
    if rates_given and len(options.rates or []) != len(options.cores):
        parser.error("--rates needs one rate for each of --cores")
    return options


def systems_by_port(options: argparse.Namespace) -> dict[int, System]:
    named = {
        options.port + 1: System("MongoDB", options.mongod, is_mongodb=True),
        options.port: System("Underway", options.underway),
        options.port + 2: System("baseline", options.baseline),
    }
    return {port: system for port, system in named.items() if system.binary}


def processor_seconds(pid: int) -> tuple[float, float]:
    """Those that the server has used, and those that the whole machine has."""
    server = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]
    user, nice, system, _, _, hard, soft = Path("/proc/stat").read_text().split()[1:8]
    tick = os.sysconf("SC_CLK_TCK")
    return sum(map(int, server)) / tick, sum(map(int, (user, nice, system, hard, soft))) / tick


def serve_turns(options: argparse.Namespace, own: list[Turn]) -> None:
    """Leaves each turn's log, and lines of the time and `processor_seconds`."""
    place = options.hosts.index(options.host)
    for turn in own:
        directory = options.data / turn.system.name
        directory.mkdir(parents=True, exist_ok=True)
        address = turn.layout.addresses[place]
        command = turn.system.command(turn.layout, address, directory)
        log = options.out / f"{turn.label}.log"
        member = Member(address, pinned(turn.layout.member_cores[place], command), log)
        with turn.connect(address) as client, log.with_suffix(".cpu").open("w", 1) as usage:
            while not has_ended(client, turn):
                if member.process.poll() is not None:
                    raise SystemExit(f"the server ended; see {log}")
                print(f"{time.time():.2f}", *processor_seconds(member.process.pid), file=usage)
                time.sleep(POLL_SECONDS)
        member.stop()


if __name__ == "__main__":
    arguments = parse_arguments()
    arguments.out.mkdir(parents=True, exist_ok=True)
    arguments.act(arguments, turns(arguments, systems_by_port(arguments)))
