"""Collections that are unlike the ones that builds were tuned on, and indexes on them."""

import random
from collections.abc import Callable

from bson import Int64
from shapes import (
    WORDS,
    Document,
    Index,
    fixed_uuid,
    moment,
    money,
    object_id,
    skewed,
    text,
)


def shipment(rng: random.Random, number: int) -> Document:
    """Mostly arrays of subdocuments."""
    return {
        "_id": object_id(rng, number),
        "carrier": WORDS[skewed(rng, 12)],
        "parcels": [
            {
                "barcode": f"{rng.randrange(10**14):014}",
                "kilograms": round(rng.uniform(0.1, 30), 3),
                "labels": [WORDS[skewed(rng, 60)] for _ in range(rng.randrange(4))],
                "insured": money(rng.randrange(10**6)),
            }
            for _ in range(rng.randint(1, 4))
        ],
        "scans": [
            {"depot": skewed(rng, 900), "at": moment(rng, number + 999 * i), "note": text(rng, 6)}
            for i in range(rng.randrange(10))
        ],
    }


def page(rng: random.Random, number: int) -> Document:
    """Long strings, and a string as `_id`."""
    return {
        "_id": f"{rng.randbytes(10).hex()}-{number}",
        "url": f"https://{WORDS[skewed(rng, 3000)]}.example.com/{text(rng, 8).replace(' ', '/')}",
        "title": text(rng, rng.randint(3, 30)),
        "digest": rng.randbytes(32).hex(),
        "language": WORDS[skewed(rng, 30)][:2],
        "body": text(rng, rng.randint(60, 200)),
    }


def record(rng: random.Random, number: int) -> Document:
    """Wide, with types that drift, and a free-form map."""
    code = rng.randrange(10**6)
    document: Document = {
        "_id": fixed_uuid(number),
        "code": rng.choice([code, Int64(code), str(code), code + 0.5, [code], {"old": code}]),
        "extra": {WORDS[skewed(rng, 5000)]: rng.randrange(1000) for _ in range(rng.randint(2, 12))},
    }
    for field in range(120):
        if rng.random() < 0.7:
            document[f"f{field}"] = WORDS[skewed(rng, 50)] if field % 3 else skewed(rng, 10**5)
    return document


def report(rng: random.Random, number: int) -> Document:
    """Every tenth has 16 KB of text."""
    return {
        "_id": number,
        "body": text(rng, 2400 if number % 10 == 0 else 30),
        "owner": fixed_uuid(skewed(rng, 50_000)),
        "updated": moment(rng, rng.randrange(10**7)),
        "archived": rng.random() < 0.8,
    }


def reading(rng: random.Random, number: int) -> Document:
    """Under 100 bytes."""
    return {
        "_id": object_id(rng, number),
        "sensor": rng.randrange(20_000),
        "at": moment(rng, number),
        "value": rng.gauss(20, 5),
    }


SHAPES: dict[str, Callable[[random.Random, int], Document]] = {
    "shipments": shipment,
    "pages": page,
    "records": record,
    "reports": report,
    "readings": reading,
}

INDEXES = [
    Index("shipments", {"parcels.barcode": 1}),
    Index("shipments", {"scans.depot": 1, "scans.at": -1}),
    Index("shipments", {"carrier": 1, "parcels.labels": 1}),
    Index("shipments", {"parcels.insured": -1}),
    Index("pages", {"url": 1}),
    Index("pages", {"language": 1, "title": 1}),
    Index("pages", {"digest": 1}, {"unique": True}),
    Index("records", {"code": 1}),
    Index("records", {"f90": 1, "f7": -1}),
    Index("records", {f"extra.{WORDS[700]}": 1}, {"sparse": True}),
    Index("reports", {"owner": 1, "updated": -1}, {"partialFilterExpression": {"archived": False}}),
    Index("readings", {"sensor": 1, "at": -1}),
]
