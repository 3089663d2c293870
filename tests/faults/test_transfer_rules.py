"""The checker of transfers can fail: each case doctors a history that passes as it stands."""

import pytest
from transfer_rules import check_transfers


def history():
    receipts = [
        {"number": 1, "token": "x", "ends": ["a", "b"], "amount": 5},
        {"number": 2, "token": "y", "ends": ["b", "a"], "amount": 2},
    ]
    read = {"number": 1, "balances": {"a": -5, "b": 5}, "receipts": 1, "leader": True, "start": 2}
    return {
        "transfers": [{"token": "x", "number": 1, "end": 1}, {"token": "y", "number": 2, "end": 3}],
        "reports": [read],
        "lasts": [{"receipts": receipts, "accounts": 2}],
    }


@pytest.mark.parametrize(
    ("part", "change", "broken"),
    [
        ("reports", {}, set()),
        ("reports", {"balances": {"a": -5, "b": 3}}, {"isolation"}),
        ("reports", {"balances": {"a": -3, "b": 3}}, {"isolation"}),
        ("reports", {"receipts": 2}, {"isolation"}),
        ("reports", {"start": 4}, {"stale"}),
        ("reports", {"seen": 2}, {"stale"}),
        ("transfers", {"token": "lost"}, {"lost write"}),
        ("receipts", {"number": 3}, {"gap", "lost write"}),
        ("receipts", {"token": "x"}, {"retry", "lost write"}),
    ],
)
def test_each_rule_catches_its_fault(part, change, broken):
    events, found = history(), set()
    (events.get(part) or events["lasts"][0]["receipts"])[-1].update(change)
    check_transfers(**events, report=lambda rule, *_: found.add(rule))
    assert found == broken
