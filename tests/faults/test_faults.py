"""The short run: one sweep, in which every fault hits every phase of every kind of job."""

import subprocess
import sys
from pathlib import Path

import pytest


@pytest.mark.timeout(2400)
def test_every_promise_holds_when_every_fault_hits_every_phase(tmp_path):
    run = [sys.executable, Path(__file__).with_name("run.py"), "--dir", tmp_path / "run"]
    assert subprocess.call(["setpriv", "--pdeathsig", "KILL", *run, "--seed", "1"]) == 0
