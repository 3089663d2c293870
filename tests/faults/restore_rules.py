"""What the record must show of restores to a time, which lies between a read's start and end."""

from collections import defaultdict

from snapshots import Broken, Fit, require_one_snapshot


def check_restores(reads, books, report):
    by_time = defaultdict(list)
    for read in reads:
        by_time[read["at"]].append(read)
    for restore in by_time.values():
        first = restore[0]
        try:
            fits = [
                Fit(timeline, timeline.spans(read["filter"], False, read["digests"].get(book, 0)))
                for read in restore
                for book, timeline in books[read["collection"]].items()
            ]
            for fit in fits:
                fit.at_least(fit.timeline.acknowledged_before(first["start"]), "restore")
                fit.at_most(fit.timeline.begun_before(first["end"]), "restore")
            require_one_snapshot(fits)
        except Broken as broken:
            report(*broken.args, first)
