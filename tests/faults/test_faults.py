"""The short run: one sweep, in which every fault hits every phase of every kind of job."""

import subprocess
import sys
from pathlib import Path

import pytest


def run(tmp_path, *flags):
    command = [sys.executable, Path(__file__).with_name("run.py"), "--dir", tmp_path / "run"]
    return subprocess.call(["setpriv", "--pdeathsig", "KILL", *command, "--seed", "1", *flags])


@pytest.mark.timeout(2400)
def test_every_promise_holds_when_every_fault_hits_every_phase(tmp_path):
    assert run(tmp_path) == 0


@pytest.mark.timeout(2400)
def test_transfers_balance_in_every_snapshot(tmp_path):
    assert run(tmp_path, "--transfers", "--unaimed", "--minutes", "0.75") == 0


@pytest.mark.timeout(2400)
def test_transfers_balance_under_overload(tmp_path):
    flags = ("--transfers", "--overloads", "--unaimed", "--members", "3")
    assert run(tmp_path, *flags, "--minutes", "0.3") == 0


@pytest.mark.timeout(2400)
def test_short_builds_and_patches_survive_replay(tmp_path):
    flags = ("--short-builds", "--sheets", "--unaimed", "--documents", "3000", "--members", "3")
    assert run(tmp_path, *flags, "--minutes", "0.5") == 0
