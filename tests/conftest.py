"""Fixtures that start sets. A failed test prints the end of every member's log."""

import subprocess
import uuid
from pathlib import Path

import pytest
from harness import ROOT, ReplicaSet, lack
from mirror_tools import Mirror
from schedule import longest_first, save_longest

OPEN_SETS = []


def set_factory(tmp_path_factory):
    made = []

    def make(size=3, flags=(), start=True, kind=ReplicaSet, **options):
        made.append(kind(tmp_path_factory.mktemp("set"), size, flags, **options))
        OPEN_SETS.append(made[-1])
        return made[-1].start() if start else made[-1]

    yield make
    problems = []
    for replica_set in made:
        OPEN_SETS.remove(replica_set)
        try:
            replica_set.close()
        except AssertionError as problem:
            problems.append(str(problem))
    assert not problems, "\n".join(problems)


@pytest.fixture
def make_set(tmp_path_factory):
    """make_set(size=3, flags=(), start=True, kind=, name=, client_options=): a test's set."""
    yield from set_factory(tmp_path_factory)


@pytest.fixture(scope="module")
def make_module_set(tmp_path_factory):
    """Like make_set, for fixtures that the tests of one file share."""
    yield from set_factory(tmp_path_factory)


@pytest.fixture(scope="module")
def shared_set(make_module_set):
    """Three members, shared by the tests of one file that cause no faults."""
    return make_module_set(3)


@pytest.fixture
def db(shared_set):
    """An empty database on the shared set."""
    return shared_set.client[f"db_{uuid.uuid4().hex[:12]}"]


@pytest.fixture
def make_mirror(tmp_path):
    """make_mirror(source, target, *flags, uris=): a mirror that is not yet started."""
    made = []

    def make(*args, **options):
        made.append(Mirror(tmp_path / f"mirror{len(made)}.log", *args, **options))
        return made[-1]

    yield make
    for mirror in made:
        mirror.close()


def binary_of(release):
    script = ROOT / "tools" / "older-release.sh"
    result = subprocess.run([script, release], capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    return result.stdout.strip() or lack(result.stderr.strip())


@pytest.fixture(scope="module")
def older():
    """The binary of the release that a rolling upgrade starts from."""
    return binary_of("0.6.1")


@pytest.fixture(scope="module")
def release_0_6_0():
    """It is refused as a member, and only stores data for this release to open."""
    return binary_of("0.6.0")


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config, items):
    if hasattr(config, "workerinput"):
        items[:] = longest_first(items, config.workerinput["workercount"])


def pytest_addoption(parser):
    parser.addoption("--save-longest", type=Path, help="a file for the run's longest tests")


def pytest_terminal_summary(terminalreporter, config):
    if path := config.getoption("--save-longest"):
        save_longest(terminalreporter.stats.get("passed", []), path)


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport():
    report = yield
    if report.failed:
        for replica_set in OPEN_SETS:
            report.sections.append((f"logs in {replica_set.root}", replica_set.log_tails()))
    return report
