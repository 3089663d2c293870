"""Runs an archiver, and restores from its archive."""

import datetime
import json
import subprocess
import time

from harness import BINARY, SANITIZER_REPORT, TIMEOUT, underway, wait_until


def instant():
    """A time that is after all that has happened, and before all that will."""
    time.sleep(0.002)
    now = datetime.datetime.now(datetime.UTC)
    time.sleep(0.002)
    return now.isoformat(timespec="milliseconds").replace("+00:00", "Z")


def lists(status, at):
    """Whether a result of `status` or `verify` gives that time as restorable."""
    holes = status["gaps"] + status["doubts"]
    in_hole = any(hole["from"] <= at <= hole["to"] for hole in holes)
    return status.get("earliest", "") <= at <= status.get("latest", "") and not in_hole


class Archive:
    """As a context, it runs the archiver."""

    def __init__(self, path, uri, *flags):
        self.path, self.uri, self.flags = path, uri, flags
        self.log_path = path.with_suffix(".log")
        self.process = None

    def start(self):
        command = [BINARY, "archive", "run", self.path, "--uri", self.uri, *self.flags]
        with self.log_path.open("ab") as log:
            self.process = subprocess.Popen(
                ["setpriv", "--pdeathsig", "KILL", *command], stdout=log, stderr=log
            )

    def kill(self):
        assert self.process.poll() is None, self.log()
        self.process.kill()
        self.process.wait()

    def __enter__(self):
        self.start()
        self.reach()
        return self

    def __exit__(self, failure, *_):
        self.process.terminate()
        code = self.process.wait(TIMEOUT)
        print(self.log())
        assert not SANITIZER_REPORT.search(self.log())
        assert code == 0 or failure, self.log()

    def log(self):
        return self.log_path.read_text()

    def status(self, command="status"):
        result = underway("archive", command, self.path, "--json", check=False)
        status = json.loads(result.stdout)
        assert result.returncode == (not status["ok"])
        return status

    def reach(self):
        """Waits until the archive has come to this moment, and returns the moment."""
        now = instant()

        def reached():
            assert self.process.poll() is None, self.log()
            return self.status().get("latest", "") >= now

        wait_until(reached, f"the archive to reach {now}")
        return now

    def files(self, folder=""):
        return sorted(path for path in (self.path / folder).rglob("*") if path.is_file())

    def restore(self, make_set, at, size=1, flags=()):
        members = make_set(size, flags, start=False, name="restored")
        underway("restore", self.path, "--dir", members.members[0].dir, "--at", at)
        return members.start()

    def refusal(self, at):
        """The error of a restore that must fail and leave nothing."""
        target = self.path.with_suffix(".refused")
        result = underway("restore", self.path, "--dir", target, "--at", at, check=False)
        assert result.returncode == 1
        assert not any(target.glob("*"))
        if "cannot tell when" in result.stderr:
            assert not lists(self.status("verify"), at)
        return result.stderr
