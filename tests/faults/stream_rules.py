"""What the record must show of change streams.

Of each book and list, a leg must give the model's changes in order, from the state at the time
when it begins to the state at the time of its last token.
"""

from collections import defaultdict
from itertools import pairwise

from model import rebuilt

HISTORY_LOST = 286


def describes(change, old, new):
    kinds = ["insert"] if old is None else ["delete"] if new is None else ["update", "replace"]
    return change["operationType"] in kinds and rebuilt(old, change) == new


def follow(timeline, state, changes):
    """The last whole state to which `changes` lead from `state`. None if they are not its next."""
    rest = {}  # Of the write in hand, which may give its documents in any order.
    for change in changes:
        if not rest and state < len(timeline.changes):
            rest = {(old or new)["_id"]: (old, new) for old, new in timeline.changes[state]}
        pair = rest.pop(change["documentKey"]["_id"], None)
        if pair is None or not describes(change, *pair):
            return None
        state += not rest
    return state


def check_leg(steps, timelines, timeline_of, report):
    last = {name: steps[-1][name] for name in ("leg", "since", "reached")}
    changes = [change for step in steps for change in step["changes"]]
    if any(first["token"] >= second["token"] for first, second in pairwise(changes)):
        report("stream order", "the tokens do not rise", last)
    by_timeline = defaultdict(list)
    for change in changes:
        by_timeline[timeline_of(change)].append(change)
    if None in by_timeline:
        report("stream", "nobody wrote this document", by_timeline[None][0])
    before = last["since"] - 1
    for timeline in timelines:
        starts = range(timeline.least_at(before), timeline.most_at(before) + 1)
        ends = {follow(timeline, start, by_timeline[timeline]) for start in starts} - {None}
        if not ends:
            report("stream", f"{timeline.name}: an event is missing, repeated or wrong", last)
        elif max(ends) < timeline.least_at(last["reached"] - 1):
            report("stream", f"{timeline.name}: the token is past an event that never came", last)


def check_streams(steps, books, lists, report):
    def timeline_of(change):
        id_, shelf = change["documentKey"]["_id"], books.get(change["ns"]["coll"])
        return shelf[id_ % len(shelf)] if shelf and isinstance(id_, int) else lists.get(id_)

    timelines = [book for shelf in books.values() for book in shelf.values()] + [*lists.values()]
    legs = defaultdict(list)
    for step in steps:
        legs[step["leg"]].append(step)
    for leg in legs.values():
        check_leg(leg, timelines, timeline_of, report)
