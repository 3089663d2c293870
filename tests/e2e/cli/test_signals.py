"""An archiver or a mirror never ends without saying why (KB1921)."""

import os
import signal

import pytest
from archive_tools import Archive
from harness import TIMEOUT, wait_until


@pytest.fixture(params=["archiver", "mirror"])
def running(request, make_set, make_mirror, tmp_path):
    source = make_set(1, name="old")
    source.client.shop.c.insert_one({})
    if request.param == "mirror":
        yield make_mirror(source, make_set(1, name="new")).start().following()
        return
    archive = Archive(tmp_path / "archive", source.uri)
    archive.start()
    archive.reach()
    yield archive
    archive.process.kill()
    archive.process.wait()


def test_it_goes_on_after_a_hang_up_and_names_the_signal_that_stops_it(running):
    running.process.send_signal(signal.SIGHUP)
    wait_until(lambda: "SIGHUP" in running.log() or running.process.poll() is not None)
    running.process.terminate()
    assert running.process.wait(TIMEOUT) == 0
    assert f"stopping on SIGTERM from process {os.getpid()}" in running.log()


def test_it_names_any_other_signal_that_ends_it(running):
    running.process.send_signal(signal.SIGUSR1)
    assert running.process.wait(TIMEOUT) == -signal.SIGUSR1
    assert f"ended by SIGUSR1 from process {os.getpid()}" in running.log()
