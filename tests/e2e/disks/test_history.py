"""What the log trims is kept, compressed, unless the operator has bounded the log."""

import pytest
from harness import wait_until

SHORT_LOG = ["--log-retention-mb", "1"]
WRITTEN_BYTES = 6_000_000


def fill(members, batch=100):
    for first in range(0, WRITTEN_BYTES // 1000, batch):
        ids = range(first, first + batch)
        members.client.shop.c.insert_many({"_id": n, "pad": "x" * 1000} for n in ids)
    log = members.members[0].dir / "log"
    wait_until(lambda: len(list(log.glob("*.log"))) < 12, "the log to be trimmed")
    return log / "history"


@pytest.mark.parametrize("batch", [2, 100])  # After a slow sync the log compresses the larger.
def test_trimmed_segments_are_compressed_and_outlast_a_crash(make_set, batch):
    members = make_set(1, [*SHORT_LOG, "--history-hours", "1"])
    history = fill(members, batch)
    wait_until(lambda: {path.suffix for path in history.iterdir()} == {".zst"}, "compression")
    files = set(history.glob("*.zst"))
    assert len(files) > 10
    assert sum(path.stat().st_size for path in files) < WRITTEN_BYTES / 10
    members.members[0].restart()
    members.wait_until_healthy()
    assert files <= set(history.iterdir())


def test_a_log_of_a_fixed_size_keeps_no_history_unasked(make_set):
    assert not fill(make_set(1, SHORT_LOG)).exists()
