"""Indexes over values of megabytes, as many as a set accepts."""

from contextlib import suppress

from known_bugs import known_bug
from limits.test_costly_entries import peak_mib
from pymongo.errors import OperationFailure


@known_bug("KB76", "the indexes that fit the share of long keys take five times that share")
def test_indexes_over_long_values_that_are_created_singly_take_little_memory(make_set):
    members = make_set(1)
    [member], shop = members.members, members.client.shop
    shop.c.insert_many({"v": letter * 15_000_000} for letter in "ab")
    shop.c.create_index(["v", "k0"])
    with suppress(OperationFailure):
        for i in range(1, 6):
            shop.c.create_index(["v", f"k{i}"])
    member.stop()
    members.start()
    assert peak_mib(member) < 300
