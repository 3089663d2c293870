"""The checker of the churn can fail. Writes are in flight from 1 to 2 and from 5 to 6."""

import pytest
from churn_rules import check_churn, is_answer


def count(answer):
    return {"filter": ["all"], "form": "count", "answer": answer}


def write(number, sent, end_id, fill, reads=(), aborts=False):
    fields = {"number": number, "filter": ["between", "_id", 0, end_id], "fill": fill}
    return fields | {"sent at": sent, "end": sent + 1, "reads": list(reads), "aborts": aborts}


def broken(views, **second):
    found = set()
    writes = [write(1, 1, 10, True), write(2, 5, 4, False, **second)]
    check_churn(writes, views, lambda rule, *_: found.add(rule))
    return found


@pytest.mark.parametrize(
    ("start", "end", "answers", "right"),
    [
        (3, 4, [10], True),
        (3, 4, [6], False),
        (3, 5.5, [6], True),
        (5.5, 7, [10], True),
        (5.5, 7, [8], False),
        (3, 7, [10, 6], False),
        (7, 8, [10], False),
    ],
)
def test_a_view_shows_one_state_of_its_time(start, end, answers, right):
    view = {"start": start, "end": end, "reads": list(map(count, answers))}
    assert broken([view]) == (set() if right else {"answer"})


def test_only_its_own_reads_show_an_aborted_transaction():
    later = {"start": 7, "end": 8}
    assert broken([later | {"reads": [count(10)]}], reads=[count(6)], aborts=True) == set()
    assert broken([later | {"reads": [count(6)]}], aborts=True) == {"answer"}
    assert broken([], reads=[count(10)]) == {"isolation"}


@pytest.mark.parametrize(
    ("ids", "right"),
    [([0, 1], True), ([0, 2], True), ([1, 0], False), ([0, 0], False), ([0], False)],
)
def test_a_sort_may_order_only_equal_keys_freely(ids, right):
    documents = {id_: {"_id": id_, "v": 1, "tags": t} for id_, t in enumerate([[], [9, 3], 3, 4])}
    read = {"filter": ["all"], "form": "sorted", "field": "tags", "direction": 1}
    read |= {"skip": 0, "limit": 2, "answer": [[id_, 1] for id_ in ids]}
    assert is_answer(read, documents) == right
