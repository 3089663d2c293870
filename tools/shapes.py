"""Three collections as applications store them, of about 1 KB a document, and ten indexes on them.

A document depends only on its number, so every run loads the same data.
"""

import random
import uuid
from collections.abc import Callable
from dataclasses import dataclass, field
from datetime import datetime, timedelta
from typing import Any

from bson import Binary, Decimal128, Int64, ObjectId

Document = dict[str, Any]

EPOCH = datetime(2024, 1, 1)
EPOCH_SECONDS = 1_704_067_200
SEED = random.Random(1)
WORDS = [
    "".join(SEED.choices("aabcdeeefghiiklmnnooprrssttuw", k=SEED.randint(3, 9)))
    for _ in range(5000)
]
COUNTRIES = ["US"] * 8 + ["DE"] * 3 + ["GB", "FR", "JP", "BR", "IN", "SE", "PL", "CA"]
STATES = ["delivered"] * 14 + ["shipped"] * 2 + ["pending", "paid", "cancelled", "refunded"]
EVENTS = ["page_view"] * 6 + ["click"] * 3 + ["search", "add_to_cart", "checkout_started", "error"]
DOMAINS = ["mail.example.com", "example.org", "corp.example.net", "students.example.edu"]


def text(rng: random.Random, words: int) -> str:
    return " ".join(rng.choices(WORDS, k=words))


def skewed(rng: random.Random, count: int) -> int:
    return int(count * rng.random() ** 3)


def object_id(rng: random.Random, number: int) -> ObjectId:
    """As one of eight application servers makes it."""
    server = random.Random(rng.randrange(8)).randbytes(5)
    return ObjectId((EPOCH_SECONDS + number // 20).to_bytes(4) + server + number.to_bytes(8)[5:])


def fixed_uuid(number: int) -> Binary:
    return Binary.from_uuid(uuid.uuid5(uuid.NAMESPACE_OID, str(number)))


def money(cents: int) -> Decimal128:
    return Decimal128(f"{cents // 100}.{cents % 100:02}")


def moment(rng: random.Random, number: int) -> datetime:
    return EPOCH + timedelta(milliseconds=number * 50 + rng.randrange(5000))


def address(rng: random.Random) -> Document:
    return {
        "street": f"{rng.randint(1, 999)} {text(rng, 2)}",
        "city": WORDS[skewed(rng, 2000)].title(),
        "zip": f"{rng.randrange(100_000):05}",
        "country": rng.choice(COUNTRIES),
    }


def order(rng: random.Random, number: int) -> Document:
    prices = [rng.randint(199, 49_999) for _ in range(rng.randint(1, 6))]
    document = {
        "_id": object_id(rng, number),
        "customerId": ObjectId(fixed_uuid(skewed(rng, 200_000))[:12]),
        "status": rng.choice(STATES),
        "createdAt": moment(rng, number),
        "total": money(sum(prices)),
        "items": [
            {
                "sku": f"SKU-{skewed(rng, 50_000):06}",
                "name": text(rng, 5),
                "quantity": rng.randint(1, 4),
                "price": money(price),
            }
            for price in prices
        ],
        "shipping": {"method": rng.choice(["ground", "air"]), "address": address(rng)},
        "payment": {"token": rng.randbytes(16).hex(), "last4": f"{rng.randrange(10_000):04}"},
        "notes": text(rng, rng.randint(10, 70)),
    }
    if rng.random() < 0.15:
        document["coupon"] = WORDS[skewed(rng, 300)].upper()
    return document


def user(rng: random.Random, number: int) -> Document:
    first, last = rng.choices(WORDS, k=2)
    age = rng.randint(16, 90)
    return {
        "_id": fixed_uuid(number),
        "email": f"{first}.{last}{number}@{rng.choice(DOMAINS)}",
        "name": {"first": first.title(), "last": last.title()},
        "age": rng.choice([age] * 6 + [Int64(age), float(age), str(age), None]),
        "address": address(rng),
        "interests": [WORDS[skewed(rng, 400)] for _ in range(rng.randrange(7))],
        "lastLogin": moment(rng, rng.randrange(10**8)) if rng.random() < 0.9 else None,
        "passwordHash": Binary(rng.randbytes(48)),
        "settings": {name: rng.random() < 0.5 for name in ("news", "dark", "beta")},
        "biography": text(rng, rng.randint(40, 130)),
    }


def event(rng: random.Random, number: int) -> Document:
    return {
        "_id": object_id(rng, number),
        "tenant": skewed(rng, 500),
        "type": rng.choice(EVENTS),
        "at": moment(rng, number),
        "session": fixed_uuid(number // 40 + rng.randrange(500)),
        "url": f"https://shop.example.com/{'/'.join(rng.choices(WORDS[:300], k=3))}",
        "latencyMs": rng.lognormvariate(4, 1),
        "attributes": {WORDS[skewed(rng, 4000)]: text(rng, 2) for _ in range(rng.randint(4, 16))},
        "message": text(rng, rng.randint(30, 110)),
    }


SHAPES: dict[str, Callable[[random.Random, int], Document]] = {
    "orders": order,
    "users": user,
    "events": event,
}


@dataclass(frozen=True)
class Index:
    collection: str
    key: dict[str, int]
    options: Document = field(default_factory=dict)

    def __str__(self) -> str:
        return " ".join([self.collection, "{" + ", ".join(self.key) + "}", *self.options])


INDEXES = [
    Index("orders", {"customerId": 1, "createdAt": -1}),
    Index("orders", {"items.sku": 1}),
    Index("orders", {"total": 1}),
    Index("orders", {"coupon": 1}, {"sparse": True}),
    Index("orders", {"createdAt": 1}, {"partialFilterExpression": {"status": "pending"}}),
    Index("users", {"email": 1}, {"unique": True}),
    Index("users", {"address.country": 1, "address.city": 1, "age": 1}),
    Index("users", {"interests": 1, "lastLogin": -1}),
    Index("events", {"tenant": 1, "type": 1, "at": -1}),
    Index("events", {"session": 1}),
]
