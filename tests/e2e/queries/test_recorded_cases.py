"""Answers recorded from MongoDB, against a real set, in both storage formats."""

import runpy
from pathlib import Path
from types import SimpleNamespace

import pytest

CASES = Path(__file__).parents[2] / "cases"
FILES = sorted(CASES.glob("*.jsonl"))
run_cases = SimpleNamespace(**runpy.run_path(str(CASES / "run_cases.py")))
# Most cases filter on `a`, and give it every type, arrays and no value at all.
FORMATS = {
    "format-1": {"setDefaultFormat": 1},
    "format-2": {"setDefaultFormat": 2, "clusterBy": "a"},
}


@pytest.mark.parametrize("storage", FORMATS)
@pytest.mark.parametrize("file", FILES, ids=lambda file: file.stem)
def test_every_case_passes(db, file, storage):
    db.client.admin.command(FORMATS[storage])
    lines = file.read_text(encoding="utf-8").split("\n")
    cases = [run_cases.loads(line) for line in lines if line]
    assert cases

    failures = [
        f"{case['name']} {problem}" for case in cases for problem in run_cases.failures(db, case)
    ]

    assert not failures, "\n".join(failures)
    assert db.command("collStats", "c")["storageFormat"] == FORMATS[storage]["setDefaultFormat"]
