"""Durations use the steady clock and dates use the set's, so few files may read the machine's."""

import re
from pathlib import Path

SOURCES = Path(__file__).parents[3] / "src"
READING = re.compile(
    r"\b(WallMillis\(|system_clock::now|CLOCK_REALTIME|gettimeofday|absl::Now\b|time\((nullptr|0)\))"
)
MAY_READ = {
    "defines it, or makes the set's clock from it": {
        "base/types.h",
        "base/set_time.cc",
        "replica/status_tracker.cc",
        "replica/restored_store.cc",
    },
    "tells this machine's time, and decides nothing by it": {
        "command/handlers/aggregate.cc",
        "command/drivers/handshake.cc",
        "command/handlers/replica_set.cc",
        "command/service.h",
        "command/handlers/statistics.cc",
        "command/drivers/topology.cc",
    },
    "compares it with the kernel's stamp of a packet": {"wire/arrival.cc"},
    # ClockWitnessTest.TheArchiversWallClockNeitherRaisesNorNarrowsADoubt checks that reason.
    "can only keep or widen a doubt of the set's clock by it": {"archive/source.cc"},
    "is a tool, which has no set's clock, and shows an age": {
        "bench/run.cc",
        "bench/supervisor.cc",
        "cli/advise.cc",
        "cli/mirror.cc",
        "mirror/feed.cc",
        "mirror/link.cc",
        "mirror/reporter.cc",
        "mirror/reporter.h",
        "mirror/run.cc",
    },
}


def test_only_the_listed_files_read_the_wall_clock():
    readers = {
        str(path.relative_to(SOURCES))
        for path in SOURCES.rglob("*")
        if path.suffix in (".cc", ".h") and READING.search(path.read_text())
    }
    assert "base/types.h" in readers
    others = readers.difference(*MAY_READ.values())
    assert not others, f"{others} must use Clock::now() or SetMillis()"
