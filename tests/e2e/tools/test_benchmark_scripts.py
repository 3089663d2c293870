"""The scripts under tools/ that start and measure sets."""

import contextlib
import itertools
import os
import subprocess
import sys
from pathlib import PurePath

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
    command = [sys.executable, ROOT / "tools/peak.py", "half", "--locked", "--members=1"]
    command += ["--rate=600", "--documents=2000", "--seconds=1", "--cache-gb=0.03"]
    command += [f"--cores={cores}", f"--underway={BINARY}", f"--port={ports.first}"]
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(ports.release)
        text = subprocess.check_output(
            [*command, "--scratch", tmp_path, "--out", tmp_path], text=True
        )
    assert "| underway | locked |" in text and "| half: a second |" in text


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="the generator needs its own core")
def test_cold_reports_the_cost_of_each_step(tmp_path):
    ports = Ports(2)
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


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 4, reason="each member needs its own core")
def test_the_main_job_prints_where_the_time_went(tmp_path):
    ports = Ports(6)
    cores = (len(os.sched_getaffinity(0)) - 1) // 3
    command = [sys.executable, ROOT / "tools/scale/main_job.py", "--name=test", "--members=3"]
    command += ["--writes=100", "--reads=200", "--documents=5000", "--sessions=8"]
    command += ["--warm-up=1", "--seconds=1", "--jobs=unique,migrate", "--serve=--cache-mb 32"]
    command += [f"--cores={cores}", f"--underway={BINARY}", f"--port={ports.first}"]
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(ports.release)
        text = subprocess.check_output([*command, "--data", tmp_path, "--out", tmp_path], text=True)
    assert "| Job | unique | migrate |" in text and "| Write p50; p99, ms |" in text
    assert "Index unique_due is valid on 3 members." in text
    results = sorted((tmp_path / "test").glob("*.json.gz"))
    again = [sys.executable, ROOT / "tools/scale/table.py", *results]
    assert subprocess.check_output(again, text=True) == text


def test_a_change_picks_the_tests_of_its_subject(monkeypatch):
    monkeypatch.syspath_prepend(ROOT / "tools")
    monkeypatch.chdir(ROOT)
    from affected import SUBJECTS, end_to_end

    assert end_to_end(PurePath("src/job/migration/digest.cc")) == ["tests/e2e/migrations"]
    assert end_to_end(PurePath("src/base/error.h")) == ["tests/e2e", "tests/faults"]
    assert end_to_end(PurePath("docs/jobs.md")) == ["tests/e2e/manual"]
    assert end_to_end(PurePath("tests/unit/store/store_test.cc")) == []
    named = {f"tests/e2e/{folder}" for subject in SUBJECTS.values() for folder in subject.split()}
    assert [path for path in [*SUBJECTS, *named] if not (ROOT / path).is_dir()] == []
