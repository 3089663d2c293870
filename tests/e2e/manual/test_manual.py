"""The manual names tests, pages and headings, and none of them may vanish unnoticed."""

import re
from pathlib import Path

ROOT = Path(__file__).resolve().parents[3]


def test_every_test_that_the_guarantees_name_exists():
    page = (ROOT / "docs" / "guarantees.md").read_text() + (
        ROOT / "tests" / "README.md"
    ).read_text()
    named = set(re.findall(r"`(test_\w+|[A-Z]\w+\.[A-Z]\w+)`", page))
    found = set()
    for path in (ROOT / "tests").rglob("test_*.py"):
        found.update(re.findall(r"def (test_\w+)", path.read_text()))
    for path in (ROOT / "tests").rglob("*_test.cc"):
        pairs = re.findall(r"^(?:TEST|RC_GTEST)\w*\((\w+),\s*(\w+)", path.read_text(), re.MULTILINE)
        found.update(map(".".join, pairs))
    assert len(named) > 50
    assert named - found == set()


def files(*patterns):
    folders = (ROOT / name for name in ("docs", "journal", "packaging", "src", "tests", "tools"))
    found = [path for folder in folders for pattern in patterns for path in folder.rglob(pattern)]
    return [path for path in found if "node_modules" not in path.parts]


def anchors(page):
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def test_every_link_leads_to_a_file_and_a_heading():
    broken = []
    for page in [ROOT / "README.md", ROOT / "CHANGELOG.md", *files("*.md")]:
        for name, anchor in re.findall(r"\]\(([\w./-]*)(?:#([\w-]+))?\)", page.read_text()):
            target = page.parent / name if name else page
            if not target.exists() or (anchor and anchor not in anchors(target)):
                broken.append(f"{page.relative_to(ROOT)}: {name}#{anchor}")
    assert broken == []


def test_every_page_that_the_source_names_exists():
    sources = files("*.cc", "*.h", "*.py", "*.sh", "CMakeLists.txt")
    pattern = re.compile(r"\b(?:docs|journal)/[\w./-]+\.md")
    named = {name for path in sources for name in pattern.findall(path.read_text())}
    assert "docs/formats.md" in named
    assert {name for name in named if not (ROOT / name).exists()} == set()


def test_the_journals_index_says_what_each_design_note_decided():
    index = (ROOT / "journal" / "README.md").read_text()
    listed = re.findall(r"^- \[.+\]\(design/(.+\.md)\): \S", index, re.MULTILINE)
    assert sorted(listed) == sorted(path.name for path in (ROOT / "journal" / "design").iterdir())
