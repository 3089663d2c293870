"""Times generated queries over skewed data, unhinted and with each hint, in a fresh one-member set.

Prints how much slower the planner's choice is than the best hinted plan, and the worst queries.
Every plan's answer is compared with the planner's.
"""

import argparse
import itertools
import os
import random
import statistics
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any, ClassVar

import pymongo
from pinned_sets import Layout, System, running
from pymongo.collection import Collection
from pymongo.errors import ExecutionTimeout

ROOT = Path(__file__).resolve().parents[1]
Document = dict[str, Any]


class Invoices:
    """Open invoices are rare, and mostly recent; a few firms have most."""

    indexes: ClassVar = [["status"], ["day"], ["firm"], ["amount"], ["tags"], ["region", "amount"]]
    kinds: ClassVar = [(None, 0), (None, 1), (None, 100), ("day", 10), ("amount", 10)]

    def __init__(self, draw: random.Random) -> None:
        self.draw = draw

    def document(self, place: float) -> Document:
        """`place` is from 0 to 1."""
        draw = self.draw
        firm = int(draw.paretovariate(0.7))
        return {
            "status": int(draw.random() < (0.5 if place > 0.98 else 0.01)),
            "day": int(place * 1000),
            "firm": firm,
            "region": firm % 4 if draw.random() < 0.99 else 4,
            "amount": int(draw.lognormvariate(5, 2)),
            "tags": [int(draw.expovariate(0.3)) for _ in range(2)],
            "clerk": draw.randrange(1000),
            "memo": draw.randbytes(150).hex(),
        }

    def conditions(self) -> Document:
        draw = self.draw
        day = draw.choice([0, 500, 900, 990, 999])
        every: Document = {
            "status": draw.choice([0, 0, 1]),
            "day": draw.choice([day, {"$gte": day}, {"$lte": 999 - day}]),
            "firm": draw.choice([1, 2, 30, {"$in": [1, 500]}]),
            "region": draw.randrange(5),
            "amount": draw.choice(
                [{"$gt": 10 ** draw.randrange(6)}, {"$lt": 10 ** draw.randrange(4)}]
            ),
            "tags": draw.choice([0, 5, 25]),
            "clerk": draw.randrange(1000),
        }
        return {field: every[field] for field in draw.sample(list(every), draw.choice([2, 2, 3]))}


class RandomSkews:
    """The seed picks each field's distribution, and the compound indexes."""

    fields = "abcdef"  # The last has no index.

    def __init__(self, draw: random.Random) -> None:
        self.draw = draw
        self.skews = [(draw.randrange(6), 10 ** draw.uniform(0.5, 4)) for _ in self.fields]
        pairs = draw.sample(list(itertools.permutations(self.fields[:-1], 2)), 2)
        self.indexes = [[field] for field in self.fields[:-1]] + [list(pair) for pair in pairs]
        self.kinds = [(None, 0), (None, 1), (None, 50), ("_id", 20), ("a", 1), ("b", 10)]

    def document(self, place: float) -> Document:
        draw, values = self.draw, [0]
        for kind, scale in self.skews:
            uniform = draw.random()
            value = [
                uniform * scale,
                place * scale,
                (1 - place) ** 4 * scale,
                min(1 / (1 - uniform), scale),
                scale * place * (uniform < 0.02),
                values[-1] if uniform < 0.99 else draw.random() * scale,
            ][kind]
            values.append(int(value))
        return dict(zip(self.fields, values[1:], strict=True)) | {"memo": draw.randbytes(60).hex()}

    def conditions(self) -> Document:
        draw = self.draw
        chosen: Document = {}
        for field in draw.sample(self.fields, draw.choice([2, 2, 3])):
            low, high = sorted(self.document(draw.random())[field] for _ in range(2))
            ranges = [{"$gte": high}, {"$lte": low}, {"$gte": low, "$lte": high}]
            chosen[field] = draw.choice([low, high, {"$in": [low, high]}, draw.choice(ranges)])
        return chosen


DATA: dict[str, type[Invoices | RandomSkews]] = {"invoices": Invoices, "random": RandomSkews}


def as_expression(conditions: Document) -> Document:
    """As a `$lookup` must write them. An array then counts as one value."""
    tests = [
        {operator: [f"${field}", operand]}
        for field, test in conditions.items()
        for operator, operand in (test if isinstance(test, dict) else {"$eq": test}).items()
    ]
    return {"$expr": {"$and": tests}}


FORMS: dict[str, Callable[[Invoices | RandomSkews], Document]] = {
    "plain": lambda data: data.conditions(),
    "expr": lambda data: as_expression(data.conditions()),
    "or": lambda data: {"$or": [data.conditions(), data.conditions()]},
}


@dataclass
class Query:
    filter: Document
    sort: str | None
    limit: int  # 0 counts the matches.

    def answer(self, rows: Collection[Document], hint: Any, limit_ms: int) -> object:
        """What every plan must agree on."""
        if not self.limit:
            hinted = {"hint": hint} if hint else {}
            return rows.count_documents(self.filter, maxTimeMS=limit_ms, **hinted)
        order = [(self.sort, -1)] if self.sort else None
        found = rows.find(self.filter, sort=order, limit=self.limit, hint=hint)
        return [row[self.sort] if self.sort else None for row in found.max_time_ms(limit_ms)]

    def time(self, rows: Collection[Document], hint: Any, limit_ms: int) -> tuple[float, object]:
        """The least of three runs, in milliseconds."""
        times = []
        for _ in range(3):
            began = time.perf_counter()
            answer = self.answer(rows, hint, limit_ms)
            times.append((time.perf_counter() - began) * 1000)
        return min(times), answer


def compare(rows: Collection[Document], query: Query, hints: list[Any]) -> tuple[float, str]:
    chosen, answer = query.time(rows, None, 600_000)
    best, best_hint = chosen, None
    for hint in [[("$natural", 1)], [("_id", 1)], *hints]:
        try:
            took, hinted_answer = query.time(rows, hint, int(best) + 2)
        except ExecutionTimeout:
            continue
        assert hinted_answer == answer, (query, hint)
        if took < best:
            best, best_hint = took, hint
    return chosen / best, f"{chosen:.1f} ms against {best:.1f} by {best_hint}: {query}"


def main() -> None:
    formatter = argparse.ArgumentDefaultsHelpFormatter
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=formatter)
    add = parser.add_argument
    add("--documents", type=int, default=1_000_000, help="in the collection")
    add("--queries", type=int, default=200, help="to generate")
    add("--data", choices=DATA, default="invoices", help="or skews that the seed picks")
    add("--form", choices=FORMS, default="plain", help="of the filters")
    add("--seed", type=int, default=1, help="of the data and the queries")
    add("--binary", type=Path, default=ROOT / "build" / "underway", help="to measure")
    add("--port", type=int, default=27400, help="the member's")
    arguments = parser.parse_args()
    draw = random.Random(arguments.seed)
    data = DATA[arguments.data](draw)
    keys = [[(field, 1) for field in key] for key in data.indexes]
    with tempfile.TemporaryDirectory() as scratch:
        cores = [sorted(os.sched_getaffinity(0))]
        layout = Layout(Path(scratch), arguments.port, cores, cache_gb=2)
        with running(System("underway", arguments.binary), layout, layout.scratch):
            rows: Collection[Document] = pymongo.MongoClient(layout.uri).shop.rows
            count = arguments.documents
            documents = ({"_id": i} | data.document(i / count) for i in range(count))
            while batch := list(itertools.islice(documents, 10_000)):
                rows.insert_many(batch)
            rows.create_indexes([pymongo.IndexModel(key) for key in keys])
            form = FORMS[arguments.form]
            queries = [
                Query(form(data), *draw.choice(data.kinds)) for _ in range(arguments.queries)
            ]
            results = sorted(compare(rows, query, keys) for query in queries)
    for ratio, description in results[-8:]:
        print(f"{ratio:.1f}x, {description}")
    ratios = [ratio for ratio, _ in results]
    past = sum(ratio > 3 for ratio in ratios)
    print(f"median {statistics.median(ratios):.2f}x, worst {ratios[-1]:.1f}x, {past} past 3x")


if __name__ == "__main__":
    main()
