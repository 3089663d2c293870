"""docs/guarantees.md rests on tests by name, so none of them may vanish unnoticed."""

import re
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]


def test_every_test_that_the_page_names_exists():
    page = (ROOT / "docs" / "guarantees.md").read_text()
    named = set(re.findall(r"`(test_\w+|[A-Z]\w+\.[A-Z]\w+)`", page))
    found = set()
    for path in (ROOT / "tests").glob("*/test_*.py"):
        found.update(re.findall(r"def (test_\w+)", path.read_text()))
    for path in (ROOT / "tests").rglob("*_test.cc"):
        pairs = re.findall(r"^(?:TEST|RC_GTEST)\w*\((\w+),\s*(\w+)", path.read_text(), re.MULTILINE)
        found.update(map(".".join, pairs))
    assert len(named) > 50
    assert named - found == set()
