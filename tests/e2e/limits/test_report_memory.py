"""What each of a request's many parts keeps counts toward its limits."""

import time

import pytest
from harness import BINARY
from limits.test_costly_entries import peak_mib
from pymongo.errors import OperationFailure

PERCENTILE = {"$percentile": {"input": "$none", "p": "$$v", "method": "approximate"}}


def windows(field, function):
    outputs = {f"o{i}": function for i in range(1000)}
    return {"$setWindowFields": {"sortBy": {field: 1}, "output": outputs}}


@pytest.mark.skipif("san/" in BINARY, reason="a sanitizer has its own allocator")
@pytest.mark.parametrize(
    "stage, value",
    [
        (windows("text", {"$rank": {}}), 0),
        (windows("_id", {"$shift": {"output": 1, "by": 0, "default": "$$v"}}), "x" * 1_000_000),
        ({"$group": {"_id": None, **{f"o{i}": PERCENTILE for i in range(12_000)}}}, [0.5] * 10_000),
    ],
    ids=["rank", "shift", "percentile"],
)
def test_many_outputs_stay_within_a_requests_memory(make_set, stage, value):
    members = make_set(1)
    notes = members.new_client(retryReads=False).shop.notes
    notes.insert_one({"text": "x" * 1_000_000})
    with pytest.raises(OperationFailure):
        notes.aggregate([stage, {"$count": "n"}], let={"v": value})
    assert peak_mib(members.members[0]) < 800


@pytest.mark.skipif("san/" in BINARY, reason="a sanitizer has its own allocator")
def test_the_rows_of_many_windows_stay_within_a_requests_memory(make_set):
    members = make_set(1)
    notes = members.new_client(retryReads=False).shop.notes
    notes.insert_many({"text": "x" * 500_000} for _ in range(3))
    stage = windows("_id", {"$sum": "$text", "window": {"documents": [-1, 0]}})
    with pytest.raises(OperationFailure):
        notes.aggregate([stage, {"$count": "n"}])
    assert peak_mib(members.members[0]) < 800


def test_one_pattern_of_many_wide_caseless_ranges_is_refused_at_once(db):
    db.c.insert_one({"s": "😀"})
    began = time.monotonic()
    with pytest.raises(OperationFailure, match="caseless ranges"):
        db.c.find_one({"s": {"$regex": "(?i)" + r"[\x{80}-\x{10ffff}]" * 1500}}, max_time_ms=1000)
    assert time.monotonic() - began < 2
    emoji = "(?i)" + "|".join([r"[\x{1f600}-\x{1f64f}]"] * 500) + r"|[\x{80}-\x{10ffff}]"
    assert db.c.find_one({"s": {"$regex": emoji}})
