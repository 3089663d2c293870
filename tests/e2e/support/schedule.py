"""Orders the tests so that a parallel run does not end by waiting for one long test."""

from pathlib import Path

# Seconds that the longest tests take. A stale or missing line costs only time.
LONGEST = Path(__file__).with_name("longest.txt")
LONG = 40


def longest_first(items, workers):
    """pytest-xdist gives each worker an equal slice, and an idle worker steals from another's end.

    So each slice begins with a share of the long tests. The others keep their order, because the
    tests of one file share a set.
    """
    rows = (line.split() for line in LONGEST.read_text().splitlines())
    known = {name: int(seconds) for seconds, name in rows}

    def seconds(item):
        return known.get(item.originalname, 0)

    slices = [[] for _ in range(workers)]
    for item in sorted(filter(seconds, items), key=seconds, reverse=True):
        min(slices, key=lambda each: sum(map(seconds, each))).append(item)
    others = [item for item in items if not seconds(item)]
    ordered = []
    for number, long_tests in enumerate(slices):
        room = max(0, (len(items) - len(ordered)) // (workers - number) - len(long_tests))
        ordered += long_tests + others[:room]
        del others[:room]
    assert len(ordered) == len(items)
    return ordered


def save_longest(reports, path):
    """Writes this run's longest tests in the form of longest.txt, to be copied over that."""
    seconds = {}
    for report in reports:
        name = report.nodeid.partition("::")[2].partition("[")[0]
        seconds[name] = max(seconds.get(name, 0), round(report.duration))
    rows = sorted(((time, name) for name, time in seconds.items() if time >= LONG), reverse=True)
    path.write_text("".join(f"{time} {name}\n" for time, name in rows))
