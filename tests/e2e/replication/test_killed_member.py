"""A killed member's connections close at once, since that is how the others learn of its end."""

import contextlib
import os
import re
import statistics
import subprocess
import time
import urllib.request

import pytest
from harness import underway, wait_until
from raw_wire import Raw

BUSY_LOOP = ["setpriv", "--pdeathsig", "KILL", "sh", "-c", "while :; do :; done"]


@pytest.mark.timed
@pytest.mark.skipif(os.geteuid() != 0, reason="it needs the right to leave the idle class")
def test_threads_in_the_idle_class_do_not_keep_connections_open(make_set):
    member = make_set(1).leader()
    core, main = {max(os.sched_getaffinity(0))}, member.process.pid
    with Raw(member) as connection, contextlib.ExitStack() as cleanup:
        assert connection.command({"ping": 1})["ok"]
        for _ in range(8):
            busy = cleanup.enter_context(subprocess.Popen(BUSY_LOOP))
            cleanup.callback(busy.kill)
            os.sched_setaffinity(busy.pid, core)
        for thread in set(map(int, os.listdir(f"/proc/{main}/task"))) - {main}:
            with contextlib.suppress(ProcessLookupError):  # As a job's workers are.
                os.sched_setaffinity(thread, core)
                os.sched_setscheduler(thread, os.SCHED_IDLE, os.sched_param(0))
        time.sleep(1)
        killed = time.monotonic()
        member.process.kill()
        assert connection.receive() is None
        waited = time.monotonic() - killed
    member.wait_for_exit()
    assert waited < 2


@pytest.mark.timed
@pytest.mark.parametrize("end", ["kill", "step down"])
def test_writes_resume_without_waiting_for_a_timer(make_set, end):
    members = make_set(3)
    waits = []
    for _ in range(5):
        leader = members.start().leader()
        client = members.new_client()
        wait_until(lambda c=client: c.shop.c.insert_one({}) and len(c.secondaries) == 2)
        began = time.monotonic()
        leader.process.kill() if end == "kill" else client.admin.command("replSetStepDown", 1)
        client.shop.c.insert_one({})
        waits.append(time.monotonic() - began)
        if end == "kill":
            leader.wait_for_exit()
    assert statistics.median(waits) < 0.25


def test_the_successor_has_read_what_the_leaders_updates_read(make_set):
    members = make_set(3, start=False)
    ports = {member: members.reserve_port() for member in members.members}
    for member, port in ports.items():
        member.flags += ["--http", f"127.0.0.1:{port}"]
    invoices = members.start().client.shop.invoices
    invoices.insert_one({})
    successor, other = members.followers()
    underway("member", "set", other.address, "--priority", "0", "--uri", members.uri)

    def warmed():
        invoices.update_one({}, {"$inc": {"n": 1}})
        with urllib.request.urlopen(f"http://127.0.0.1:{ports[successor]}/metrics") as page:
            return float(re.search(rb"\nunderway_warmed_documents_total\S* (\S+)", page.read())[1])

    before = warmed()
    wait_until(lambda: warmed() > before + 3, "the successor to read the updated document")
