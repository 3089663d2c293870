"""Which faults must hit which phases, and which of those pairs a sweep still lacks."""

import itertools
import time

FAULTS = ("kill", "power", "pause", "partition", "one-way", "wipe", "restore", "outage")
BUILD = ("scan", "merge", "drain")
UNIQUE = (*BUILD, "verdict", "waiting")
MIGRATION = (*BUILD, "verify", "waiting")
PHASES = {
    "plain": BUILD,
    "multikey": BUILD,
    "unique": UNIQUE,
    "duplicate": UNIQUE,
    "to 2": MIGRATION,
    "to 1": MIGRATION,
}
PLACES = [(kind, phase) for kind, phases in PHASES.items() for phase in phases]
HOLD_SECONDS = 20


class Aim:
    """Tells the operators which phases to crawl through. With nothing wanted it is `wild`."""

    def __init__(self):
        self.wanted = frozenset()
        self.wild = True
        self._held_until = 0

    def begin_sweep(self):
        self.wanted = frozenset(itertools.product(FAULTS, PLACES))
        self.wild = False
        self.renew()

    def renew(self):
        """A hold lapses, since the set may need a crawling job to end before it can recover."""
        self._held_until = time.monotonic() + HOLD_SECONDS

    def gain(self, fault, places):
        return sum((fault, place) in self.wanted for place in places)

    def count(self, fault, places):
        self.wanted -= {(fault, place) for place in places}

    def holds(self, kind, phase):
        wanted = any((fault, (kind, phase)) in self.wanted for fault in FAULTS)
        return wanted and time.monotonic() < self._held_until


def table(hits):
    """`hits` counts (fault, (kind, phase)) pairs."""
    faults = list(dict.fromkeys([*FAULTS, *(fault for fault, _ in hits)]))
    lines = [" " * 18 + "".join(f"{fault[:9]:>10}" for fault in faults)]
    for place in dict.fromkeys([*PLACES, *(place for _, place in hits)]):
        cells = "".join(f"{hits[fault, place]:>10}" for fault in faults)
        lines.append(f"{' '.join(place):<18}{cells}")
    return "\n".join(lines)
