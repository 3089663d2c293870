"""Puts the writes of each book and list in order, and checks their replies.

State n of a timeline is what its first n writes leave. A read fits some of those states, given as
sorted, inclusive spans.
"""

import math
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from dataclasses import dataclass
from itertools import accumulate, pairwise

from model import DUPLICATE_KEY, evaluate, fingerprint, matches, totals


@dataclass
class Write:
    start: float
    end: float  # Of its first answer. Infinite if it had none.
    position: float  # That of its first answer, which its entry cannot be after.


def suffix_minima(values):
    return list(accumulate(reversed(values), min))[::-1]


class Timeline:
    def __init__(self, name, writes, position_known_at):
        self.name = name
        self.starts = list(accumulate((write.start for write in writes), max))
        self._ends = suffix_minima([write.end for write in writes])
        self._positions = suffix_minima([write.position for write in writes])
        self._after = [position_known_at(start) for start in self.starts]

    def acknowledged_before(self, time):
        return bisect_left(self._ends, time)

    def begun_before(self, time):
        return bisect_left(self.starts, time)

    def least_at(self, position):
        return bisect_right(self._positions, position)

    def most_at(self, position):
        """A write's entry follows every position that was known when it was first sent."""
        return bisect_left(self._after, position)


class BookTimeline(Timeline):
    """Only writes that changed something make a state."""

    def __init__(self, name, attempts, position_known_at, report):
        self.changes = []  # The (old, new) documents of each write.
        self._spans = {}
        self.holdings = []  # (ticket, _id, the write that took it, the one that gave it up)
        self.refusals = []  # (ticket, _id, write)
        self._name, self._report = name, report
        by_number = defaultdict(list)
        for attempt in attempts:
            by_number[attempt["number"]].append(attempt)
        documents, writes = {}, []
        for _, tries in sorted(by_number.items()):
            answers = [each for each in tries if "reply" in each]
            first = answers[0] if answers else {"end": math.inf, "position": math.inf}
            write = Write(tries[0]["start"], first["end"], first["position"])
            if changes := self._replay(documents, write, tries, answers):
                if write.position <= position_known_at(write.start):
                    report("order", f"{name}: a write is placed before an earlier reply", first)
                writes.append(write)
                self.changes.append(changes)
        self._find_holdings(writes)
        super().__init__(name, writes, position_known_at)

    def _replay(self, documents, write, tries, answers):
        command = tries[0]["command"]
        changes, expected = evaluate(documents, command)
        refused = {"n": 0, "errors": [DUPLICATE_KEY]}
        ticket = command.get("updates", [{}])[0].get("u", {}).get("$set", {}).get("ticket")
        if changes and ticket is not None and answers and answers[0]["reply"] == refused:
            self.refusals.append((ticket, changes[0][0]["_id"], write))
            changes, expected = [], refused
        allowed = [expected]
        if "txnNumber" not in command and len(tries) > 1:
            allowed.append({"n": 0, "errors": []})
        for answer in answers:
            if answer["reply"] not in allowed:
                rule = "write reply" if answer is tries[0] else "retry"
                self._report(rule, f"{self._name}: expected the reply {expected}", answer)
        for old, new in changes:
            documents.pop((old or new)["_id"], None)
            documents.update({new["_id"]: new} if new else {})
        return changes

    def _find_holdings(self, writes):
        held = {}
        for write, changes in zip(writes, self.changes, strict=True):
            for old, new in changes:
                before, after = ((each or {}).get("ticket") for each in (old, new))
                if before != after and before is not None:
                    self.holdings.append(
                        (before, old["_id"], held.pop((before, old["_id"])), write)
                    )
                if before != after and after is not None:
                    held[after, new["_id"]] = write
        never = Write(math.inf, math.inf, math.inf)
        self.holdings += [(*key, write, never) for key, write in held.items()]

    def spans(self, query, summed, digest):
        """The states in which the filter's answer has this digest."""
        key = (repr(query), summed)
        if key not in self._spans:
            self._index_answers(query)
        return self._spans[key].get(digest, [])

    def _index_answers(self, query):
        spans = {summed: defaultdict(list) for summed in (False, True)}
        digests, since = {False: 0, True: 0}, 0
        for state, changes in enumerate([*self.changes, None]):
            signed = [
                (sign, document)
                for pair in changes or []
                for sign, document in zip((-1, 1), pair, strict=True)
                if document and matches(query, document)
            ]
            if signed or changes is None:
                for summed, digest in digests.items():
                    spans[summed][digest].append((since, state))
                since = state + 1
            for sign, document in signed:
                digests[False] += sign * fingerprint(document)
                digests[True] += sign * totals(1, document["total"])
        self._spans.update({(repr(query), summed): spans[summed] for summed in spans})


class ListTimeline(Timeline):
    def __init__(self, name, tokens, appends, position_known_at, report):
        self._tokens = tokens
        states = [
            {"_id": name, "serial": name, "tokens": tokens[: n + 1]} for n in range(len(tokens))
        ]
        self.changes = [[pair] for pair in pairwise([None, *states])]
        by_token = {append["token"]: append for append in appends}
        for token, count in Counter(tokens).items():
            if count > 1:
                report("retry", f"{name} holds token {token} {count} times", by_token.get(token))
            if token not in by_token:
                report("answer", f"{name} holds token {token}, which nobody sent", None)
        for append in appends:
            if "tokens" in append and append["token"] not in tokens:
                report("lost write", f"{name} lacks an acknowledged token", append)
            elif "tokens" in append and append["tokens"][-1:] != [append["token"]]:
                report("write reply", f"{name}: the reply does not end in its token", append)
        writes = [self._write(by_token.get(token)) for token in tokens]
        super().__init__(name, writes, position_known_at)
        for index, write in enumerate(writes):
            if write.end < self.starts[index]:
                report("order", f"{name}: a token follows a later one", by_token[tokens[index]])

    @staticmethod
    def _write(append):
        if append is None or "tokens" not in append:
            return Write(append["start"] if append else 0, math.inf, math.inf)
        return Write(append["start"], append["end"], append["position"])

    def spans(self, tokens):
        return [(len(tokens), len(tokens))] if self._tokens[: len(tokens)] == tokens else []


def check_tickets(books, report):
    """Under a unique index no two documents hold one ticket, and only a holder causes a refusal."""
    holdings = defaultdict(list)
    for book in books:
        for ticket, *holding in book.holdings:
            holdings[ticket].append(holding)
    for ticket, all_held in holdings.items():
        all_held.sort(key=lambda holding: holding[1].end)
        holder, held_until = None, -math.inf
        for id_, taken, freed in all_held:
            # Of two holders, whichever came first must have let go before the other took it.
            if holder and taken.end < held_until and holder[1].end < freed.start:
                message = f"{books[0].name}: {holder[0]} and {id_} both held ticket {ticket}"
                report("unique", message, vars(taken))
            if freed.start > held_until:
                holder, held_until = (id_, taken), freed.start
    for book in books:
        for ticket, id_, write in book.refusals:
            if not any(
                holder != id_ and taken.start < write.end and write.start < freed.end
                for holder, taken, freed in holdings[ticket]
            ):
                report("unique", f"{book.name}: free ticket {ticket} was refused", vars(write))
