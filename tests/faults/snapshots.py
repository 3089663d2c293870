"""Finds, for every read, a state of each timeline that explains it and breaks no promise.

The rules that use only contents and the clients' clock come first, and hold whatever
`operationTime` says. Each read gets the oldest states that fit, which burdens later reads least.
"""

import math
from bisect import bisect_left, bisect_right
from collections import defaultdict


class Broken(Exception):
    """The rule's name and what was seen."""


class Fit:
    """The states of one timeline that can still explain a read."""

    def __init__(self, timeline, spans):
        if not spans:
            raise Broken("answer", f"no state of {timeline.name} gives this answer")
        self.timeline, self._spans = timeline, spans
        self.low, self._high = spans[0][0], spans[-1][1]

    def _fail(self, rule, needs):
        shown = f"{self.low} to {self._high}"
        raise Broken(rule, f"it shows state {shown} of {self.timeline.name}, and needs {needs}")

    def at_least(self, state, rule):
        if state > self._high:
            self._fail(rule, f"at least {state}")
        if state > self.low:
            span = self._spans[bisect_left(self._spans, state, key=lambda span: span[1])]
            self.low = max(state, span[0])

    def at_most(self, state, rule):
        if state < self.low:
            self._fail(rule, f"at most {state}")
        if state < self._high:
            span = self._spans[bisect_right(self._spans, state, key=lambda span: span[0]) - 1]
            self._high = min(state, span[1])

    def newest_start(self):
        """When the newest write that the read surely shows was sent."""
        return self.timeline.starts[self.low - 1] if self.low else -math.inf


class Knowledge:
    """What some reads have shown. A write also implies all that were acknowledged before it."""

    def __init__(self):
        self._states = defaultdict(int)
        self._horizon = -math.inf
        self.position = 0

    def learn(self, read):
        self.position = max(self.position, read["position"])
        for fit in read["fits"]:
            self._states[fit.timeline] = max(self._states[fit.timeline], fit.low)
            self._horizon = max(self._horizon, fit.newest_start())

    def least(self, timeline):
        return max(self._states[timeline], timeline.acknowledged_before(self._horizon))


def check_reads(reads, writes, spans_of, stale_boots, report):
    """`spans_of(read)` gives (timeline, spans) pairs. `stale_boots` has sorted times by member.
    `writes` are those that a session made itself, and so must see."""
    everyone, sessions = Knowledge(), defaultdict(Knowledge)
    by_end = iter(sorted(reads, key=lambda read: read["end"]))
    ended = next(by_end, None)
    for read in sorted(reads + writes, key=lambda read: read["start"]):
        if "token" in read:
            fits = [Fit(timeline, spans) for timeline, spans in spans_of(read) if spans]
            sessions[read["session"]].learn(read | {"fits": fits})
            continue
        while ended is not None and ended["end"] < read["start"]:
            if "fits" in ended:
                everyone.learn(ended)
            ended = next(by_end, None)
        boots = stale_boots.get(read["member"], [])
        boots = boots[: bisect_left(boots, read["start"])]
        try:
            fits = [Fit(*pair) for pair in spans_of(read)]
            _narrow(read, fits, everyone, sessions[read["session"]], boots[-1:])
            read["fits"] = fits
            sessions[read["session"]].learn(read)
        except Broken as broken:
            report(*broken.args, read)
    _check_one_order([read for read in reads if "fits" in read], report)


def require_one_snapshot(fits):
    horizon = max(fit.newest_start() for fit in fits)
    for fit in fits:
        fit.at_least(fit.timeline.acknowledged_before(horizon), "one snapshot")


def _narrow(read, fits, everyone, session, boots):
    for fit in fits:
        timeline = fit.timeline
        fit.at_most(timeline.begun_before(read["end"]), "answer")
        if read["leader"]:
            fit.at_least(timeline.acknowledged_before(read["start"]), "leader read")
            fit.at_least(everyone.least(timeline), "leader read")
        fit.at_least(session.least(timeline), "session")
        for boot in boots:
            fit.at_least(timeline.acknowledged_before(boot), "stale member")
    require_one_snapshot(fits)
    for fit in fits:
        fit.at_least(fit.timeline.least_at(read["position"]), "position")
        fit.at_most(fit.timeline.most_at(read["position"]), "position")
    if read["position"] < session.position:
        raise Broken("session", f"the session had reached position {session.position}")
    if read["leader"] and read["position"] < everyone.position:
        raise Broken("leader read", f"an earlier read had reached position {everyone.position}")


def _check_one_order(reads, report):
    """All members pass through one sequence of states: none shows less at a later position."""
    earlier = Knowledge()
    for read in sorted(reads, key=lambda read: read["position"]):
        try:
            for fit in read["fits"]:
                fit.at_least(earlier.least(fit.timeline), "position")
            earlier.learn(read)
        except Broken as broken:
            report(*broken.args, read)
