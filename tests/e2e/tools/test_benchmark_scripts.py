"""The scripts under tools/ that start and measure sets."""

import contextlib
import itertools
import os
import subprocess
import sys

import pytest
from harness import BINARY, ROOT, Ports
from relay import relay


def test_a_question_outlasts_a_closed_connection(make_set, monkeypatch):
    monkeypatch.syspath_prepend(ROOT / "tools")
    from pinned_sets import ask

    asked = itertools.count()

    def close_at_the_first(request, forward):
        return None if b"buildInfo" in request and next(asked) == 0 else forward(request)

    with relay(make_set(1).leader(), close_at_the_first) as address:
        assert ask(f"mongodb://{address}/?serverMonitoringMode=poll", {"buildInfo": 1})["ok"]
    assert next(asked) == 2


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="the generator needs its own core")
def test_peak_compares_a_locked_set_with_a_plain_one(tmp_path):
    ports = Ports()
    cores = len(os.sched_getaffinity(0)) - 1
    command = [sys.executable, ROOT / "tools/peak.py", "build", "--locked", "--members=1"]
    command += ["--rate=300", "--documents=2000", "--seconds=1", "--cache-gb=0.03"]
    command += [f"--cores={cores}", f"--underway={BINARY}", f"--port={ports.first}"]
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(ports.release)
        text = subprocess.check_output(
            [*command, "--scratch", tmp_path, "--out", tmp_path], text=True
        )
    assert "| underway | locked |" in text and "| build: live, s |" in text


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="the generator needs its own core")
def test_cold_reports_the_cost_of_each_step(tmp_path):
    ports = Ports()
    cores = len(os.sched_getaffinity(0)) - 1
    command = [sys.executable, ROOT / "tools/cold.py", "beside", "hold", "rows", "--audit"]
    command += ["--rate=300", "--documents=2000", "--seconds=1", "--warm-up=0", "--sessions=8"]
    command += [f"--cores={cores}", f"--underway={BINARY}", f"--port={ports.first}"]
    command += ["--runs=2", "--cache-mb=32", "--loaded", tmp_path / "loaded", "--out", tmp_path]
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(ports.release)
        text = subprocess.check_output(command, text=True)
    for row in ("beside: hot p99 alone, ms", "hold: bytes for each write", "rows: live, s"):
        assert f"| {row} |" in text
