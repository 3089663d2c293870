"""Sets of real `underway serve` processes for end-to-end tests. tests/conftest.py has fixtures.

A set that closes fails its test if a member ended by itself or a sanitizer reported anything.
"""

import contextlib
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pymongo
import pytest
from pymongo.errors import PyMongoError

ROOT = Path(__file__).resolve().parents[3]
BINARY = str(Path(os.environ.get("UNDERWAY", ROOT / "build" / "underway")).resolve())
TIMEOUT = 120  # Seconds. Generous: tests also run under sanitizers on busy machines.
SMALL_MEMBER = {"--cache-mb": "32", "--threads": "2"}
# An outgoing connection may take any ephemeral port, so tests stay below them if there is room.
FIRST_EPHEMERAL = int(Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split()[0])
TEST_PORTS = range(10000, FIRST_EPHEMERAL if 12000 <= FIRST_EPHEMERAL < 20000 else 20000)
SANITIZER_REPORT = re.compile(r"(ERROR|WARNING|SUMMARY): \w+Sanitizer|: runtime error: ")

# A member gets SIGKILL when the thread that started it ends, so none outlives a killed test run.
_LAUNCHER = ThreadPoolExecutor(1)


def wait_until(condition, what=None, timeout=TIMEOUT, interval=0.05):
    """Returns the first true result of `condition`. A driver error counts as "not yet"."""
    deadline = time.monotonic() + timeout
    while True:
        try:
            last = condition()
            if last:
                return last
        except PyMongoError as error:
            last = error
        if time.monotonic() > deadline:
            raise AssertionError(f"waited {timeout} s for {what or condition}; last saw {last!r}")
        time.sleep(interval)


def underway(*args, check=True, env=None, timeout=5 * TIMEOUT):
    """Runs the binary to its end. With `check`, it must succeed."""
    result = subprocess.run(
        [BINARY, *map(str, args)],
        capture_output=True,
        text=True,
        env={**os.environ, **(env or {})},
        timeout=timeout,
    )
    output = result.stdout + result.stderr
    assert not SANITIZER_REPORT.search(output), output
    assert result.returncode == 0 or not check, f"exit code {result.returncode}:\n{output}"
    return result


def close_client(client):
    """Closes without waiting for a server to take `endSessions`: there may be none left."""

    def close():
        with pymongo.timeout(0.02):
            client.close()

    threading.Thread(target=close).start()


def lack(what):
    """Ends a test that this machine cannot run. CI must run them all."""
    (pytest.fail if os.environ.get("CI") else pytest.skip)(what)


def clear_marks(port):
    """Removes what a member on this port left in shared memory."""
    for mark in Path("/dev/shm").glob(f"underway-*-{port}"):
        mark.unlink(missing_ok=True)


class Ports:
    """Consecutive loopback ports that no other test process takes until they are released."""

    def __init__(self, count=1):
        while True:
            self.first = random.SystemRandom().choice(TEST_PORTS[:-count])
            self.numbers = range(self.first, self.first + count)
            with contextlib.ExitStack() as locks, contextlib.suppress(OSError):
                for port in self.numbers:
                    # An abstract socket is a machine-wide lock that ends with its process.
                    locks.enter_context(socket.socket(socket.AF_UNIX)).bind(f"\0underway-{port}")
                    socket.create_server(("127.0.0.1", port)).close()
                    clear_marks(port)
                self._locks = locks.pop_all()
                return

    def release(self):
        for port in self.numbers:
            clear_marks(port)
        self._locks.close()


class Member:
    """One member: its address, directory, log and process. `flags` and `env` apply at start."""

    def __init__(self, replica_set, index, flags):
        self.set = replica_set
        self.index = index
        self.port = replica_set.reserve_port()
        self.address = f"127.0.0.1:{self.port}"
        self.dir = replica_set.root / f"member{index}"
        self.log_path = replica_set.root / f"member{index}.log"
        self.binary = BINARY
        self.flags = [str(flag) for flag in flags]
        self.env = {}
        self.process = None
        self.paused = False
        self._client = None

    def __repr__(self):
        return f"member{self.index} ({self.address})"

    @property
    def running(self):
        return self.process is not None and self.process.poll() is None

    @property
    def client(self):
        """A cached client of this member alone. Its reads are fresh, so they need a leader."""
        if self._client is None:
            self._client = self.new_client()
        return self._client

    def new_client(self, **options):
        defaults = {"directConnection": True, "readPreference": "secondaryPreferred"}
        return self.set.connect(f"mongodb://{self.address}/", defaults | options)

    def command_line(self):
        defaults = {
            "--dir": str(self.dir),
            "--listen": self.address,
            "--set": self.set.name,
            "--members": ",".join(member.address for member in self.set.members),
            **SMALL_MEMBER,
        }
        kept = [word for pair in defaults.items() if pair[0] not in self.flags for word in pair]
        return [self.binary, "serve", *kept, *self.flags]

    def start(self, wait=True):
        """Starts the process. With `wait`, returns once it accepts connections."""
        assert self.process is None, f"{self} was started and not ended"
        with self.log_path.open("ab") as log:
            self.process = _LAUNCHER.submit(
                subprocess.Popen,
                ["setpriv", "--pdeathsig", "KILL", *self.command_line()],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env={**os.environ, **self.env},
            ).result()
        if wait:
            wait_until(self._listens, f"{self} to listen")

    def _listens(self):
        assert self.running, f"{self} ended by itself:\n{self.log_tail()}"
        with socket.socket() as probe:
            return probe.connect_ex((self.address.split(":")[0], self.port)) == 0

    def _signal(self, number):
        assert self.running, f"{self} is not running:\n{self.log_tail()}"
        self.process.send_signal(number)

    def wait_for_exit(self):
        """Returns the exit code of a member that the test expects to end."""
        code = self.process.wait(TIMEOUT)
        self.process = None
        self.paused = False
        if self._client is not None:
            close_client(self._client)  # Its pooled connections are dead.
            self._client = None
        return code

    def kill(self):
        """SIGKILL: a crash of the process. The mark in shared memory stays."""
        self._signal(signal.SIGKILL)
        self.wait_for_exit()

    def stop(self):
        """SIGTERM. The member must exit with 0."""
        self._signal(signal.SIGTERM)
        self.process.send_signal(signal.SIGCONT)
        code = self.wait_for_exit()
        assert code == 0, f"{self} exited with {code}:\n{self.log_tail()}"

    def restart(self):
        self.kill()
        self.start()

    def pause(self):
        self._signal(signal.SIGSTOP)
        # The signal only begins the stop: other threads run on until one of them takes it.
        os.waitid(os.P_PID, self.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        self.paused = True

    def resume(self):
        self._signal(signal.SIGCONT)
        self.paused = False

    def clear_mark(self):
        """Forgets what a reboot would: the member comes back unverified."""
        assert not self.running
        clear_marks(self.port)

    def wipe(self):
        assert not self.running
        shutil.rmtree(self.dir)

    def copy_dir(self, name="copy"):
        """Copies the directory of a stopped or paused member, for `restore_dir`."""
        assert self.paused or not self.running
        return shutil.copytree(self.dir, self.set.root / f"member{self.index}-{name}")

    def restore_dir(self, copy):
        assert not self.running
        shutil.rmtree(self.dir, ignore_errors=True)
        shutil.copytree(copy, self.dir)

    def hello(self):
        with pymongo.timeout(5):
            return self.client.admin.command("hello")

    def role(self):
        """Returns "leader", "follower", or None for a member that does not serve."""
        if self.process is None or self.paused:
            return None
        assert self.running, f"{self} ended by itself:\n{self.log_tail()}"
        try:
            hello = self.hello()
        except PyMongoError:
            return None
        if hello["isWritablePrimary"]:
            return "leader"
        return "follower" if hello["secondary"] else None

    def wait_until_serving(self):
        wait_until(self.role, f"{self} to serve")

    def jobs(self, **options):
        return self.client.admin.command("listJobs", **options)["jobs"]

    def log(self):
        return self.log_path.read_text(errors="replace") if self.log_path.exists() else ""

    def log_tail(self, lines=40):
        return "\n".join(self.log().splitlines()[-lines:])


class ReplicaSet:
    """Members in one scratch directory. `client_options` go to every client, such as TLS's."""

    def __init__(self, root, size=3, flags=(), name="test", client_options=None):
        self.root = Path(root)
        self.root.mkdir(parents=True, exist_ok=True)
        self.name = name
        self.flags = list(flags)
        self.client_options = dict(client_options or {})
        self.members = []
        self._cleanup = contextlib.ExitStack()
        self._client = None
        for _ in range(size):
            self.add_member()

    def reserve_port(self):
        ports = Ports()
        self._cleanup.callback(ports.release)
        return ports.first

    def add_member(self):
        """A further member. It is neither started nor added to the running set's configuration."""
        self.members.append(Member(self, len(self.members), self.flags))
        return self.members[-1]

    @property
    def uri(self):
        hosts = ",".join(member.address for member in self.members)
        return f"mongodb://{hosts}/?replicaSet={self.name}"

    def connect(self, uri, options):
        defaults = {"serverSelectionTimeoutMS": TIMEOUT * 1000, "heartbeatFrequencyMS": 500}
        client = pymongo.MongoClient(uri, **(defaults | self.client_options | options))
        self._cleanup.callback(close_client, client)
        return client

    @property
    def client(self):
        """A cached client of the whole set, which follows the leader."""
        if self._client is None:
            self._client = self.new_client()
        return self._client

    def new_client(self, **options):
        return self.connect(self.uri, options)

    def renew_client(self):
        """For a set that was founded again within a second, which old clients take for stale."""
        self._client = self.new_client()
        return self._client

    def start(self):
        """Starts every member that is down, and returns once all serve and one leads."""
        for member in self.members:
            if member.process is None:
                member.start(wait=False)
        self.wait_until_healthy()
        return self

    def kill_all(self):
        self.kill_together(self.running())

    @staticmethod
    def kill_together(members):
        """All stop before any dies, or the others would elect a leader between two kills."""
        for member in members:
            member.pause()
        for member in members:
            member.kill()

    def running(self):
        return [member for member in self.members if member.running]

    def wait_until_healthy(self):
        for member in self.members:
            member.wait_until_serving()
        self.leader()

    def leader(self):
        """Waits until exactly one responsive member leads, and returns it."""

        def sole_leader():
            leaders = [member for member in self.members if member.role() == "leader"]
            return leaders[0] if len(leaders) == 1 else None

        return wait_until(sole_leader, "a leader")

    def followers(self):
        leader = self.leader()
        return [member for member in self.running() if member is not leader]

    def wait_until_caught_up(self):
        """Returns once every responsive member has applied all that was acknowledged so far."""
        with self.client.start_session() as session:
            self.client.harness.none.find_one(session=session)
            concern = {"afterClusterTime": session.operation_time}
        for member in self.running():
            if not member.paused:
                database = member.client.harness
                wait_until(
                    lambda database=database: database.command("find", "none", readConcern=concern),
                    f"{member} to catch up",
                )

    def log_tails(self):
        return "\n".join(f"--- {member}\n{member.log_tail()}" for member in self.members)

    def close(self):
        problems = []
        for member in self.members:
            if member.running:
                member.kill()
            elif member.process is not None:
                code = member.wait_for_exit()
                problems.append(f"{member} ended by itself with {code}:\n{member.log_tail()}")
            log = member.log()
            if report := SANITIZER_REPORT.search(log):
                problems.append(f"{member}:\n{log[report.start() :][:8000]}")
            shutil.rmtree(member.dir, ignore_errors=True)
        self._cleanup.close()
        assert not problems, "\n".join(problems)
