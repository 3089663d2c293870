"""Documents whose index entries take far more time or memory than their size suggests."""

import contextlib
import os
import random
import re
from pathlib import Path

import pymongo
import pytest
from harness import BINARY
from pymongo.errors import OperationFailure

CASELESS = {"locale": "en", "strength": 2}
MARKS = "\u0f71" * 200_000  # ICU would take many minutes.


@pytest.fixture(autouse=True)
def no_request_hangs():
    with pymongo.timeout(240):
        yield


def peak_mib(member):
    status = Path(f"/proc/{member.process.pid}/status").read_text()
    return int(re.search(r"VmHWM:\s+(\d+) kB", status)[1]) >> 10


def processor_seconds(member):
    fields = Path(f"/proc/{member.process.pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


@pytest.mark.parametrize(
    "locale, name", [("en", MARKS), ("vi", "\u0301\u0316" * 100_000)], ids=["en", "vi"]
)
def test_a_long_run_of_marks_fails_a_build_or_a_write(db, locale, name):
    db.c.insert_many([{"_id": 1, "name": "Ann"}, {"_id": 2, "name": name}])
    with pytest.raises(OperationFailure, match=r"_id 2: .*too many combining marks"):
        db.c.create_index("name", collation={"locale": locale})
    assert db.c.find_one_and_delete({"_id": 2})["name"] == name
    db.c.create_index("name", collation={"locale": locale})
    with pytest.raises(OperationFailure, match="too many combining marks"):
        db.c.insert_one({"name": name})
    db.c.insert_one({"name": "Bob", "note": name})
    assert db.command("validate", "c")["valid"]


def test_a_shorter_run_that_is_sorted_again_and_again_is_refused(db):
    """KB1790. ICU's time grows with the cube of such a run."""
    db.c.create_index("name", collation={"locale": "vi"})
    db.c.insert_one({"name": "a" + "\u0301\u0f71" * 100 + "b"})
    with pytest.raises(OperationFailure, match="too many combining marks"):
        db.c.insert_one({"name": "a" + "\u0301\u0f71" * 500 + "b"})


@pytest.mark.parametrize("index_first", [True, False])
def test_a_field_is_collated_once_for_all_its_keys(db, index_first):
    steps = [
        lambda: db.c.insert_one({"title": "a" + "\u200b" * 3_000_000, "tags": list(range(45_000))}),
        lambda: db.c.create_index(["title", "tags"], collation=CASELESS, name="both"),
    ]
    for step in reversed(steps) if index_first else steps:
        step()
    assert db.c.count_documents({"title": "A", "tags": 7}, collation=CASELESS, hint="both") == 1


def test_a_collated_partial_filter_counts_the_strings_that_it_compares(db):
    conditions = {"$or": [{"memo": {"$lt": f"code {i}"}} for i in range(400)]}
    db.c.create_index("firm", collation={"locale": "fr_CA"}, partialFilterExpression=conditions)
    db.c.insert_one({"memo": "été " * 10_000})
    with pytest.raises(OperationFailure, match="text to collate"):
        db.c.insert_one({"memo": "été " * 30_000})


def test_text_entries_that_only_change_their_values_count_toward_a_limit(db):
    body = " ".join(f"w{i}" for i in range(1000))
    db.c.insert_many({"_id": f"{i:04000}", "body": body, "status": "new"} for i in range(36))
    db.c.create_index([("body", "text"), ("status", 1)])
    with db.client.start_session() as session:
        with session.start_transaction():
            db.c.update_many({}, {"$set": {"other": "old"}}, session=session)
        with pytest.raises(OperationFailure) as refusal, session.start_transaction():
            db.c.update_many({}, {"$set": {"status": "old"}}, session=session)
    assert refusal.value.code == 257


def test_a_build_over_stored_values_may_not_overfill_the_share_of_long_keys(make_set):
    members = make_set(1)
    [member], shop = members.members, members.client.shop
    shop.c.insert_many({"v": letter * 15_000_000} for letter in "ab")
    indexes = [{"key": {"v": 1, f"k{i}": 1}} for i in range(6)]
    with pytest.raises(OperationFailure, match="keys of over 256 KiB"):
        shop.command("createIndexes", "c", indexes=indexes)
    shop.command("createIndexes", "c", indexes=indexes[:1])
    assert len(shop.c.index_information()) == 2
    with contextlib.suppress(OperationFailure):  # As many more as it accepts.
        for index in indexes[1:]:
            shop.command("createIndexes", "c", indexes=[index])
    member.stop()
    members.start()
    # All six would have 172 MiB of such keys, and each is held several times.
    assert "san/" in BINARY or peak_mib(member) < 300


def test_costly_documents_meet_every_kind_of_index(make_set):
    """Each request is refused or takes bounded work, and the indexes stay whole."""
    members = make_set(1)
    [member], shop, chance = members.members, members.client.shop, random.Random(49)
    pieces = [
        "\u0f71",
        "\u0301\u0316",
        "\u200b",
        " ",
        "0",
        "\ufdfa",
        "été ",
        "\u0f40" + "\u0f71" * 40,
    ]
    loose = {"locale": "vi", "alternate": "shifted", "numericOrdering": True}
    partial = {"$or": [{"a.s": {"$gt": f"é{i}"}} for i in range(20)]}
    kinds = [
        {"key": {"a.s": 1}, "collation": CASELESS, "unique": True},
        {"key": {"a.s": 1, "tags": 1}, "collation": loose},
        {"key": {"a": 1, "a.s": 1, "tags": 1}},
        {"key": {"rows.0.s": 1, "rows.n": 1}, "collation": loose},
        {"key": {"tags": 1}, "collation": loose, "partialFilterExpression": partial},
        {"key": {"a.s": "text", "n": 1}},
    ]

    def document():
        piece, count = chance.choice(pieces), chance.choice([1, 20_000])
        text = piece * (chance.choice([50, 100_000]) // len(piece))
        rows = [{"s": [text, text + "a"]}] + [{"n": i} for i in range(count)]
        return {"a": {"s": text}, "tags": list(range(count)), "rows": rows, "n": count}

    def attempt(request, *arguments, **options):
        before = processor_seconds(member)
        with contextlib.suppress(OperationFailure):
            request(*arguments, **options)
        assert processor_seconds(member) - before < 60  # With room for sanitizers.

    for kind in kinds:
        for _ in range(3):
            shop.c.insert_one({"_id": 0, **document()})
            attempt(shop.command, "createIndexes", "c", indexes=[kind])
            assert shop.c.delete_one({"_id": 0}).deleted_count == 1
            shop.command("createIndexes", "c", indexes=[kind])
            for _ in range(2):
                attempt(shop.c.replace_one, {"_id": 1}, document(), upsert=True)
            assert shop.command("validate", "c")["valid"]
            shop.c.drop()
    assert peak_mib(member) < 2048
