"""Fault schedules. Every machine computes the same one, and carries out its own members' part."""

import random
import threading
import time
from dataclasses import dataclass
from typing import Literal

from sets import ReplicaSet

from member import Member

Action = Literal["kill", "pause", "wipe"]  # A wiped member is killed, and loses its directory.
ODDS: dict[Action, int] = {"kill": 9, "pause": 9, "wipe": 2}


@dataclass(frozen=True)
class Fault:
    at: float  # Seconds from the schedule's start.
    place: int | None  # In the set's URI. None is whichever member leads.
    action: Action
    seconds: float  # Until the member starts again, or wakes.


def long_job(length: float) -> list[Fault]:
    """For five members: fourteen kills, four more of the leader, and one long absence.

    Nothing happens from 40% to 50% of the length, which leaves room for a partition. The absence
    comes first, because a copy onto a capped disk takes much of the job's length.
    """
    kills = [3, 7, 15, 20, 31, 37, 52, 57, 68, 73, 79, 85, 91, 96]
    faults = [Fault(length * at / 100, i % 4, "kill", 5) for i, at in enumerate(kills)]
    faults += [Fault(length * at / 100, None, "kill", 10) for at in (11, 34, 63, 76)]
    faults.append(Fault(length * 0.01, 4, "kill", length * 0.17))
    return sorted(faults, key=lambda fault: fault.at)


def at_random(
    replica_set: ReplicaSet, length: float, mean_gap: float, actions: list[Action]
) -> list[Fault]:
    """One member at a time, and the leader about as often as all the others."""
    draw = random.Random(replica_set.name)
    faults = []
    at = draw.uniform(0, mean_gap)
    while at < length:
        place = draw.choice([None, draw.randrange(len(replica_set.addresses))])
        (action,) = draw.choices(actions, [ODDS[each] for each in actions])
        faults.append(Fault(at, place, action, draw.uniform(1, 10)))
        at += faults[-1].seconds + draw.uniform(0.5, 1.5) * mean_gap
    return faults


def suffer(member: Member, faults: list[Fault], start: float, stop: threading.Event) -> None:
    """Skips what fell due while the member was down. Leaves it running, even after `stop`."""
    place = member.set.addresses.index(member.address)
    for fault in faults:
        wait = start + fault.at - time.time()
        if wait < 0 or fault.place not in (None, place):
            continue
        if stop.wait(wait):
            return
        if fault.place is None and member.role() != "leader":
            continue
        if fault.action == "pause":
            member.pause(fault.seconds)
        else:
            member.kill()
            if fault.action == "wipe":
                member.wipe()
            stop.wait(fault.seconds)
            member.start()
