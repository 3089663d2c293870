"""Checks the record of a run. It needs neither the product nor a driver's connection."""

import argparse
import json
import sys
from bisect import bisect_left
from collections import Counter, defaultdict
from itertools import accumulate, pairwise, product
from pathlib import Path

import hits
from churn_rules import check_churn
from job_rules import check_outcome, check_progress
from model import fingerprint, totals
from record import EXPECTED_CODES, read_record
from restore_rules import check_restores
from sheet_rules import Sheets
from snapshots import check_reads
from stream_rules import HISTORY_LOST, check_streams
from timelines import BookTimeline, ListTimeline, check_tickets
from transfer_rules import TRANSACTION_CODES, check_transfers

BAD_HINT = 2  # The index has been dropped.
NOT_PINNED = 239  # The member has restarted, or copied a store.
STILL_MIGRATING = 117  # Back, after an abort.
STALE_BOOTS = ("power", "wipe", "restore")
WRITES = ("write", "append", "count")
READS = ("read", "read list", "read sheet")
SHOWN_PER_RULE = 3


class History:
    def __init__(self, events):
        self.violations = []  # (rule, message, event)
        self.counts = Counter()
        self.hits = Counter()
        self.events = defaultdict(list)
        self._replies = []
        for event in events:
            self._add(event)
        self._replies.sort()
        self._known = list(accumulate((position for _, position in self._replies), max))

    def report(self, rule, message, event):
        self.violations.append((rule, message, event))

    def _add(self, event):
        type_ = event["type"]
        if "error" in event:
            self.counts["requests that failed or timed out"] += 1
            self.counts["of those, refused for overload"] += "is overloaded" in event["error"]
            expected = EXPECTED_CODES | ({BAD_HINT} if event.get("hint") else set())
            if event.get("name") == "migrate":
                expected.add(STILL_MIGRATING)
            if type_ in ("transfer", "report", "churn", "view"):
                expected |= TRANSACTION_CODES
            if type_ == "hash":
                expected.add(NOT_PINNED)
            if type_ == "watch":
                expected.add(HISTORY_LOST)
                self.counts["streams whose history was gone"] += event["code"] == HISTORY_LOST
            if event["code"] not in expected:
                self.report("error", "no fault explains this error", event)
            if type_ not in WRITES:
                return
        elif "position" in event and type_ in WRITES + READS:
            self._replies.append((event["end"], event["position"]))
        if event.get("overtook"):
            self.counts["replies that overtook another on their connection"] += 1
        if type_ in ("read", "restored"):
            self._digest(event)
        self.events[type_].append(event)

    def _digest(self, read):
        """Replaces the answer by one number for each book."""
        answer, digests = read.pop("answer"), Counter()
        for row in answer:
            if read["form"] == "totals":
                digests[row["_id"]] += totals(row["count"], row["total"])
            else:
                digests[row.get("book")] += fingerprint(row)
        read["digests"] = dict(digests)
        if read["form"] == "sorted" and any(a["total"] < b["total"] for a, b in pairwise(answer)):
            self.report("answer", "the answer is out of order", read)

    def _position_known_at(self, time):
        count = bisect_left(self._replies, (time,))
        return self._known[count - 1] if count else 0

    def _books(self):
        attempts, books = defaultdict(list), defaultdict(dict)
        for write in self.events["write"]:
            if "book" in write:
                attempts[write["collection"], write["book"]].append(write)
        for (collection, book), writes in attempts.items():
            name = f"book {book} of {collection}"
            books[collection][book] = BookTimeline(
                name, writes, self._position_known_at, self.report
            )
            numbers = {write["number"] for write in writes}
            self.counts["writes to books"] += len(numbers)
            self.counts["repeats of those writes"] += len(writes) - len(numbers)
        for timelines in books.values():
            check_tickets(list(timelines.values()), self.report)
            self.counts["duplicates refused"] += sum(len(t.refusals) for t in timelines.values())
        return books

    def _lists(self):
        """A run that was cut short has no last values, and is judged by the longest seen."""
        finals = [event["lists"] for event in self.events["lists"]]
        if any(final != finals[0] for final in finals):
            self.report("lost write", "the members end with different lists", None)
        appends, longest = defaultdict(list), defaultdict(list)
        for event in self.events["append"] + self.events["read list"]:
            longest[event["list"]] = max(longest[event["list"]], event.get("tokens", []), key=len)
        for append in self.events["append"]:
            appends[append["list"]].append(append)
            self.counts["appends"] += 1
            self.counts["appends that the driver retried"] += append.get("sent", 0) > 1
        last = finals[0] if finals else longest
        return {
            name: ListTimeline(
                name, last.get(name, []), appends[name], self._position_known_at, self.report
            )
            for name in list(longest)
        }

    def _sheets(self):
        for write in self.events["count"]:
            self.counts[f"writes to sheets: {write['counter']}"] += "reply" in write
        rows = max((sheet["rows"] for sheet in self.events["sheet"]), default=0)
        return Sheets(self.events["count"], rows, self._position_known_at, self.report)

    def _check_reads(self, books, lists):
        sheets = self._sheets()

        def spans_of(read):
            if "way" in read:
                return sheets.spans(read)
            if "list" in read:
                return [(lists[read["list"]], lists[read["list"]].spans(read["tokens"]))]
            timelines, digests = books[read["collection"]], read["digests"]
            if not set(digests) <= set(timelines):
                return [(next(iter(timelines.values())), [])]
            return [
                (
                    timeline,
                    timeline.spans(read["filter"], read["form"] == "totals", digests.get(book, 0)),
                )
                for book, timeline in timelines.items()
            ]

        reads = [read for type_ in READS for read in self.events[type_]]
        self.counts["leader reads"] = sum(read["leader"] for read in reads)
        self.counts["reads at any member"] = len(reads) - self.counts["leader reads"]
        for read in reads:
            behind = read["position"] < self._position_known_at(read["start"])
            self.counts["reads at any member, behind an earlier reply"] += behind
        # An append's reply shows the list as the write left it, however late a retry fetched it.
        for append in self.events["append"]:
            if "tokens" in append and not lists[append["list"]].spans(append["tokens"]):
                self.report("lost write", "the list did not keep what this reply shows", append)
        writes = [append for append in self.events["append"] if "tokens" in append]
        check_reads(reads, writes, spans_of, self._boots(STALE_BOOTS), self.report)

    def _check_streams(self, books, lists):
        steps = self.events["changes"]
        check_streams(steps, books, lists, self.report)
        self.counts["events in streams"] = sum(len(step["changes"]) for step in steps)
        self.counts["streams resumed"] = sum(
            watch["resumes"] and "sent" in watch for watch in self.events["watch"]
        )

    def _check_restores(self, books):
        check_restores(self.events["restored"], books, self.report)
        for restore in self.events["restore"]:
            self.counts["restores to a time" if restore["made"] else "restores refused"] += 1

    def _check_floods(self):
        for wave in self.events["flood"]:
            self.counts["inserts in floods"] += wave["taken"]
            self.counts["inserts in floods refused for overload"] += wave["overloads"]
            if wave["lost"]:
                self.report("lost write", "a leader read lacks an acknowledged insert", wave)
            if wave["stored though refused"]:
                self.report("refusal", "an insert that was refused took effect", wave)

    def _check_audits(self):
        first = {}
        for each in self.events["hash"]:
            self.counts["hashes compared"] += each["pinned"] in first
            if first.setdefault(each["pinned"], each["hashes"]) != each["hashes"]:
                self.report("answer", "two members differ at one position", each)
        for backup in self.events["backup"]:
            self.counts["backups read" if backup["taken"] else "backups that failed"] += 1

    def _check_transfers(self):
        transfers, reports, lasts = (self.events[t] for t in ("transfer", "report", "receipts"))
        check_transfers(transfers, reports, lasts, self.report)
        self.counts["transfers committed"] = len(transfers)
        self.counts["reports in a transaction"] = sum(read["leader"] for read in reports)
        self.counts["reports in a snapshot session"] = sum(not read["leader"] for read in reports)
        if lasts and not (transfers and {read["leader"] for read in reports} == {False, True}):
            self.report("coverage", "no transfer, or no report of some kind", None)

    def _check_churn(self):
        writes, views = self.events["churn"], self.events["view"]
        check_churn(writes, views, self.report)
        self.counts["mass writes"] = len(writes)
        self.counts["queries among mass writes"] = sum(len(e["reads"]) for e in writes + views)

    def _boots(self, faults):
        times = defaultdict(list)
        for boot in sorted(self.events["boot"], key=lambda boot: boot["start"]):
            if boot["after"] in faults:
                times[boot["host"]].append(boot["start"])
        return times

    def _extended_migrations(self):
        """Only the churn orders an index during a migration, and it runs one of those at a time."""
        jobs = self.events["job"] if self.events["churn"] else []
        begun = [job["start"] for job in jobs]
        builds = [order for order in self.events["order"] if order["name"] == "createIndexes"]
        latest_first = sorted((order["start"] for order in builds), reverse=True)
        places = {bisect_left(begun, start): start for start in latest_first}
        return {jobs[place - 1]["id"]: start for place, start in places.items() if place}

    def _check_jobs(self):
        for validation in self.events["validate"]:
            self.counts["validations"] += 1
            if not validation["valid"]:
                self.report("index", "an index differs from its documents", validation)
        for outcome in self.events["outcome"]:
            check_outcome(outcome, self.report)
            (phase, *_) = (end["phase"] for end in outcome["ends"].values())
            self.counts[f"jobs {phase}: {outcome['kind']}"] += 1
            self.counts["builds whose duplicate went early"] += outcome.get("mended") == "early"
            if "uses" in outcome:
                self.counts[f"answers from a new index: {outcome['kind']}"] += outcome["uses"]
        losses, power_cuts, full = defaultdict(list), defaultdict(list), defaultdict(list)
        for spans, faults in ((losses, ("wipe", "restore")), (power_cuts, ("power",))):
            for host, times in self._boots(faults).items():
                spans[host] += [(time, time) for time in times]
        for spans, type_ in ((losses, "install"), (full, "full")):
            for event in self.events[type_]:
                spans[event["host"]].append((event["start"], event["end"]))
        extended = self._extended_migrations()
        resumed = check_progress(
            self.events["jobs"], losses, power_cuts, full, extended, self.report
        )
        self.counts["scans resumed past a checkpoint"] = resumed

    def check(self):
        books, lists = self._books(), self._lists()
        self._check_reads(books, lists)
        self._check_streams(books, lists)
        self._check_restores(books)
        self._check_floods()
        self._check_audits()
        self._check_transfers()
        self._check_churn()
        self._check_jobs()
        if not self.events["finished"]:
            self.report("unfinished", "the run ended before every member was read", None)
        self.counts["members removed and added again"] = len(self.events["membership"])
        self.counts["builds ordered one right after another"] = len(self.events["short build"])
        self.counts["stores copied"] = len(self.events["install"])
        self.counts["leaders left with one bridge"] = len(self.events["bridge"])
        self.counts["changes of priorities and votes"] = len(self.events["placement"])
        self.counts["copies struck at both ends"] = len(self.events["struck copy"])
        for upgrade in self.events["upgrade"]:
            self.counts["members upgraded"] += 1
            self.counts["older members that were given no vote"] += upgrade["held_back"]
        for fault in self.events["fault"]:
            self.counts["faults"] += 1
            self.counts["faults on a leader"] += bool(fault.get("leader"))
            self.hits.update((fault["fault"], tuple(place)) for place in fault["places"])
        return self

    def check_coverage(self):
        for fault, place in product(hits.FAULTS, hits.PLACES):
            if not self.hits[fault, place]:
                self.report("coverage", f"no {fault} hit {' '.join(place)}", None)
        needed = [f"answers from a new index: {kind}" for kind in ("plain", "multikey", "unique")]
        needed += ["jobs aborted: duplicate", "jobs done: to 1", "jobs done: to 2"]
        needed += ["appends that the driver retried", "repeats of those writes"]
        if self.events["changes"]:
            needed += ["events in streams", "streams resumed"]
        needed += [
            "hashes compared",
            "backups read",
            "reads at any member, behind an earlier reply",
        ]
        needed += [
            "duplicates refused",
            "faults on a leader",
            "leader reads",
            "reads at any member",
        ]
        for name in needed:
            if not self.counts[name]:
                self.report("coverage", f"no {name}", None)


def outside_faults(path, events):
    """A line of JSON for each event, with "wall" (Unix time), "host", and one of "fault" (its
    name), "boot" (after which fault), "install" (the seconds that copying a store took) and "full"
    (the seconds for which the disk had no room, so that jobs gave up their unfinished copies)."""
    (run,) = events["run"]
    kinds = {job["id"]: job["kind"] for job in events["job"]}
    for line in path.read_text().splitlines():
        given = json.loads(line)
        time = given["wall"] - run["wall"] + run["start"]
        event = {"start": time, "end": time, "host": given["host"]}
        if "boot" in given:
            events["boot"].append(event | {"after": given["boot"]})
        for type_ in {"install", "full"} & set(given):
            events[type_].append(event | {"start": time - given[type_]})
        if "fault" not in given:
            continue
        samples = [
            s for s in events["jobs"] if s["host"] == given["host"] and 0 < time - s["end"] < 1
        ]
        jobs = samples[-1]["jobs"] if samples else []
        places = [(kinds[job["id"]], job["phase"]) for job in jobs if job["id"] in kinds]
        events["fault"].append(event | {"fault": given["fault"], "places": places})


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path)
    parser.add_argument("--any-coverage", action="store_true", help="a zero does not fail")
    parser.add_argument("--faults", type=Path, help=outside_faults.__doc__)
    arguments = parser.parse_args()
    history = History(read_record(arguments.record))
    if arguments.faults:
        outside_faults(arguments.faults, history.events)
    history.check()
    if not arguments.any_coverage:
        history.check_coverage()
    print(hits.table(history.hits))
    for name, count in sorted(history.counts.items()):
        print(f"{count:>10}  {name}")
    seen = Counter()
    for rule, message, event in history.violations:
        seen[rule] += 1
        if seen[rule] <= SHOWN_PER_RULE:
            print(f"VIOLATION ({rule}): {message}\n    {str(event)[:1500]}")
    print(f"FAILED: {dict(seen)}" if seen else "PASSED")
    return bool(seen)


if __name__ == "__main__":
    sys.exit(main())
