"""What the record must show of sheets. State n of a counter is what its first n writes leave."""

import math
from collections import defaultdict

from timelines import Timeline, Write

NOT_PRIMARY = 10107


def changed_nothing(attempt):
    """Whether the error promises that."""
    labels = attempt.get("errorLabels", [])
    return attempt.get("code") == NOT_PRIMARY or bool(
        {"NoWritesPerformed", "SystemOverloadedError"} & set(labels)
    )


class CounterTimeline(Timeline):
    def __init__(self, name, attempts, position_known_at, report):
        by_number = defaultdict(list)
        for attempt in attempts:
            by_number[attempt["number"]].append(attempt)
        writes = []
        for _, (*failures, last) in sorted(by_number.items()):
            start = (failures or [last])[0]["start"]
            if "reply" not in last:
                writes.append(Write(start, math.inf, math.inf))
                continue
            writes.append(Write(start, last["end"], last["position"]))
            # A round is not retryable: after one that ran, only the guest is left to change.
            may_have_run = last["counter"] == "round" and not all(map(changed_nothing, failures))
            allowed = last["expected"] + [0, 1] * may_have_run
            if last["reply"]["n"] not in allowed or last["reply"]["errors"]:
                report("retry" if failures else "write reply", f"{name}: expected {allowed}", last)
            if last["position"] <= position_known_at(start):
                report("order", f"{name}: a write is placed before an earlier reply", last)
        super().__init__(name, writes, position_known_at)


class Sheets:
    def __init__(self, attempts, rows, position_known_at, report):
        self._rows, self._report = rows, report
        by_counter = defaultdict(list)
        for attempt in attempts:
            by_counter[attempt["collection"], attempt["counter"]].append(attempt)
        self._unwritten = CounterTimeline("a counter with no writes", [], position_known_at, report)
        self._timelines = {
            key: CounterTimeline("{1} of {0}".format(*key), tries, position_known_at, report)
            for key, tries in by_counter.items()
        }

    def spans(self, read):
        """A (timeline, spans) pair for each counter that the read shows. None fits a torn one."""
        found = read["found"]
        if read["way"] == "blob":
            states = {"blob": found["blob"] if found.get("intact") else None}
        elif found.get("rows") != self._rows:
            states = {"round": None}
        else:
            rounds, batches = found["round"], found["batch"]
            states = {
                "hit": found["hit"],
                "round": rounds[0] if len(rounds) == 1 else None,
                "batch": min(batches) if max(batches) <= min(batches) + 1 else None,
            }
        return [
            (
                self._timelines.get((read["collection"], counter), self._unwritten),
                [] if state is None else [(state, state)],
            )
            for counter, state in states.items()
        ]
