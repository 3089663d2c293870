"""What idle cursors hold counts toward their limit."""

import pytest
from pymongo.errors import OperationFailure


def test_the_filter_and_plan_of_an_idle_cursor_count(make_set):
    members = make_set(1, ["--cursor-memory-mb", 16])
    shop = members.client.shop
    shop.invoices.create_index("firm")
    shop.invoices.insert_many({"firm": n} for n in range(10))
    query = {"filter": {"firm": {"$in": list(range(5000))}}, "batchSize": 1}
    with members.client.start_session() as session, pytest.raises(OperationFailure) as refusal:
        for _ in range(10):  # Each holds about 2.5 MiB.
            shop.command("find", "invoices", session=session, **query)
    assert refusal.value.has_error_label("SystemOverloadedError")
