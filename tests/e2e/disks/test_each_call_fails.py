"""Each kind of I/O call of a member fails once. That may cost a restart, and never data."""

import errno
import operator
import os
import shutil
import signal
import threading
from functools import partial

import pytest
from harness import underway, wait_until
from job_tools import BY_FIRM, Invoices
from replica_tools import SHORT_RETENTION, outrun_retention, preload

ERRORS = pytest.mark.parametrize("error", [errno.EIO, errno.ENOSPC], ids=errno.errorcode.get)
PATIENCE = 600  # Seconds. One step may take a restart for each of a hundred calls.
SCANS = 200


class FailingCalls:
    """As a context, fails the member's calls and restarts it as the packaged service would."""

    def __init__(self, member, error):
        self.member = member
        self.failed = member.set.root / "failed-calls"
        self.exits = []
        self._error = error
        self._lock = threading.Lock()
        self._stop = threading.Event()
        self._thread = threading.Thread(target=self._keep_running)
        member.stop()
        preload(member, "each_call_fails")
        member.env["ASAN_OPTIONS"] += ":detect_leaks=0"  # A start that fails need free nothing.
        member.env |= {
            "FAIL_UNDER": str(member.dir.resolve()),
            "FAILED_CALLS": str(self.failed),
            "FAIL_WITH": str(error),
        }

    def _start(self):
        # Unlike `wait_for_exit`, this keeps the clients, which the test is using.
        self.member.process = None
        self.member.start(wait=False)

    def _keep_running(self):
        while not self._stop.wait(0.01):
            with self._lock:
                if (code := self.member.process.poll()) is not None:
                    self.exits.append(code)
                    self._start()

    def restart(self, clean=False, meanwhile=lambda: None):
        with self._lock:
            process = self.member.process
            process.terminate() if clean else process.kill()
            assert process.wait() in (0, 1, -signal.SIGKILL, -signal.SIGTERM)
            self.member.process = None
            meanwhile()
            self._start()

    def __enter__(self):
        self.failed.mkdir()
        self._start()
        self._thread.start()
        return self

    def __exit__(self, failure, *_):
        self.calls = {" ".join(name.split()[:2]) for name in os.listdir(self.failed)}
        self.failed.rename(self.failed.with_suffix(".done"))
        self._stop.set()
        self._thread.join()
        self.member.process.kill()
        self.member.wait_for_exit()
        if "starting again until the disk has room" in self.member.log():
            assert self._error == errno.ENOSPC
            self.exits.append(1)  # It has restarted itself.
        assert failure or set(self.exits) == {1}, "the member crashed, or never noticed"


def until(step, what):
    return wait_until(step, what, PATIENCE)


def add_scans(shop, scans):
    """More than a memtable, which does not compress."""
    for number in range(len(scans), len(scans) + SCANS):
        scans.append({"_id": number, "b": os.urandom(50_000)})
        until(partial(shop.scans.replace_one, {"_id": number}, scans[-1], upsert=True), "a write")


def run_jobs(invoices, failing):
    shop, member = invoices.database, failing.member

    def await_job(has_ended):
        def step():
            # A job waits twice as long after each failure, until its member starts again.
            if member.log().rpartition(" serves set ")[2].count("will be tried again") >= 5:
                failing.restart(clean=True)
            invoices.write_batch()
            return has_ended()

        until(step, "the job's end")

    spec = [BY_FIRM.document]
    until(lambda: shop.command("createIndexes", "invoices", indexes=spec, wait=False), "a build")
    await_job(lambda: "by_firm" in invoices.index_names(member))
    until(lambda: shop.command("migrate", "invoices", to=2, clusterBy="firm"), "a migration")
    await_job(lambda: invoices.format_on(member) == 2)


def check_reads(invoices, member, scans):
    """An error is tried again, and a wrong answer is not."""
    until(lambda: invoices.check_answers(member) or True, "answers")
    [found] = until(lambda: [list(member.client.shop.scans.find().sort("_id"))], "the scans")
    assert [scan["_id"] for scan in found] == list(range(len(scans)))
    assert all(map(operator.eq, found, scans))


@ERRORS
def test_the_only_member_loses_nothing(make_set, tmp_path, error):
    """No other member could hide a loss by repairing it."""
    members = make_set(1, flags=SHORT_RETENTION)
    (member,) = members.members
    invoices, scans = Invoices(members, count=3000), []

    def back_up():
        shutil.rmtree(tmp_path / "saved", ignore_errors=True)
        return not underway(
            "backup", tmp_path / "saved", "--uri", members.uri, check=False
        ).returncode

    with FailingCalls(member, error) as failing:
        for clean in (False, True):
            add_scans(invoices.database, scans)
            failing.restart(clean)
            check_reads(invoices, member, scans)
        run_jobs(invoices, failing)
        check_reads(invoices, member, scans)
        until(back_up, "a backup")
    assert {"sync :log:N.log", "writeback :store:generation-N:N.sst"} <= failing.calls

    restored = make_set(1, start=False, name="restored")
    underway("restore", tmp_path / "saved", "--dir", restored.members[0].dir)
    for each in (members, restored):
        check_reads(invoices, each.start().members[0], scans)
    invoices.check(BY_FIRM)
    assert "is damaged" not in member.log()


@ERRORS
def test_a_follower_catches_up_by_a_copy(make_set, error):
    members = make_set(3, flags=SHORT_RETENTION)
    member = members.followers()[0]
    invoices, scans = Invoices(members, count=3000), []
    add_scans(invoices.database, scans)
    with FailingCalls(member, error) as failing:
        check_reads(invoices, member, scans)
        failing.restart(meanwhile=lambda: outrun_retention(members))
        invoices.write_batch()
        check_reads(invoices, member, scans)
    assert any(":incoming:" in call for call in failing.calls)
    members.start()
    invoices.check()
    check_reads(invoices, member, scans)
    assert "the store is damaged" not in member.log()
