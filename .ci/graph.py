"""Runs a graph of shell commands side by side, and reports each one's output, time and failures."""

import contextlib
import enum
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

LOGS = Path("build/ci")
CORES = sorted(os.sched_getaffinity(0))
# Each stage sizes itself by the machine, but never below one set of members.
MOST_AT_ONCE = max(1, len(CORES) // 5)
# How pytest, GoogleTest, CTest, ninja, compilers, linters and sanitizers name a failure.
FAILURE = re.compile(
    r"^(?:FAILED|ERROR|SUMMARY: |\[  FAILED  \] \D|make.*\*\*\*|.*Test +#.*\*\*\*|\S+ error: ).*",
    re.MULTILINE,
)


class Load(enum.Enum):
    """How a stage shares the machine."""

    TESTS = enum.auto()
    # In the idle scheduling class, before any test starts.
    COMPUTES = enum.auto()
    # Beside tests. Members run their jobs in the idle class too, so it leaves them some cores.
    BACKGROUND = enum.auto()
    # Once every stage of another kind has ended.
    QUIET = enum.auto()


class State(enum.Enum):
    WAITING = "not run"
    RUNNING = "running"
    PASSED = "passed"
    FAILED = "FAILED"
    STOPPED = "stopped"
    BLOCKED = "blocked"


@dataclass
class Stage:
    name: str
    command: str
    load: Load
    needs: Sequence[str] = ()  # These must pass first.
    after: Sequence[str] = ()  # These must end first, if they run at all. It spreads the load.


class Run:
    """One stage's run, in a process group and a temporary directory of its own."""

    def __init__(self, stage: Stage) -> None:
        self.stage = stage
        self.state = State.WAITING
        self.log = LOGS / f"{stage.name}.log"
        self.began = self.seconds = self.processor_seconds = 0.0

    def start(self) -> None:
        command = ["bash", "-c", self.stage.command]
        if self.stage.load in (Load.COMPUTES, Load.BACKGROUND):
            command = ["chrt", "--idle", "0", *command]
        if self.stage.load is Load.BACKGROUND:
            command = ["taskset", "-c", ",".join(map(str, CORES[len(CORES) // 4 :])), *command]
        self.scratch = tempfile.mkdtemp(prefix=f"ci-{self.stage.name}-")
        with self.log.open("w") as log:
            self.process = subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=os.environ | {"TMPDIR": self.scratch},
                process_group=0,
            )
        self.state, self.began = State.RUNNING, time.monotonic()

    def end(self, stopped: bool = False) -> None:
        """Ends whatever the stage still runs. A failed stage keeps its files."""
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.process.pid, signal.SIGTERM)
        _, status, usage = os.wait4(self.process.pid, 0)
        self.process.returncode = os.waitstatus_to_exitcode(status)
        self.state = State.STOPPED if stopped else State.FAILED if status else State.PASSED
        self.seconds = time.monotonic() - self.began
        self.processor_seconds = usage.ru_utime + usage.ru_stime
        if self.state is not State.FAILED:
            shutil.rmtree(self.scratch, ignore_errors=True)

    def output(self) -> str:
        """The log without ninja's progress."""
        return re.sub(r"(?m)^\[\d+/\d+\] .*\n", "", self.log.read_text(errors="replace"))


def minutes(seconds: float) -> str:
    return f"{int(seconds) // 60}:{int(seconds) % 60:02}"


def may_start(stage: Stage, runs: list[Run]) -> bool:
    unfinished = [each.stage for each in runs if each.state in (State.WAITING, State.RUNNING)]
    if stage.load is Load.QUIET and any(other.load is not Load.QUIET for other in unfinished):
        return False
    return not any(other.name in (*stage.needs, *stage.after) for other in unfinished)


def report(runs: list[Run], began: float) -> None:
    row = "{:<12}{:<9}{:>7}{:>7}{:>11}".format
    print("\n" + row("stage", "result", "start", "time", "processor"))
    for each in runs:
        times = (max(0, each.began - began), each.seconds, each.processor_seconds)
        print(row(each.stage.name, each.state.value, *map(minutes, times)))
    totals = (time.monotonic() - began, sum(each.processor_seconds for each in runs))
    print(row("all", "", "", *map(minutes, totals)))
    for each in runs:
        if each.state is State.FAILED:
            print(f"\nStage {each.stage.name} FAILED. See {each.log} and {each.scratch}.")
            for line in dict.fromkeys(FAILURE.findall(each.output())):
                print(f"  {line[:300]}")


def run(stages: list[Stage], keep_going: bool) -> bool:
    """Returns whether all passed. A stage must be listed after those that it needs."""
    LOGS.mkdir(parents=True, exist_ok=True)
    for number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, signal.default_int_handler)
    runs, began = [Run(stage) for stage in stages], time.monotonic()
    running: dict[int, Run] = {}

    def say(text: str) -> None:
        print(f"=== {minutes(time.monotonic() - began)} {text}")

    try:
        while True:
            broken: set[str] = set()
            for each in runs:
                if broken.intersection(each.stage.needs):
                    each.state = State.BLOCKED
                if each.state in (State.FAILED, State.BLOCKED):
                    broken.add(each.stage.name)
            if broken and not keep_going:
                break
            for each in runs:
                ready = each.state is State.WAITING and may_start(each.stage, runs)
                if ready and len(running) < MOST_AT_ONCE:
                    each.start()
                    running[each.process.pid] = each
                    say(f"{each.stage.name} starts: {each.stage.command}")
            if not running:
                break
            exited = os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOWAIT)
            assert exited
            ended = running.pop(exited.si_pid)
            ended.end()
            say(f"{ended.stage.name} {ended.state.value} after {minutes(ended.seconds)}")
            print(ended.output(), end="")
    except KeyboardInterrupt:
        say("interrupted")
    finally:
        for each in running.values():
            each.end(stopped=True)
    report(runs, began)
    return all(each.state is State.PASSED for each in runs)
