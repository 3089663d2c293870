"""Open bugs of requests that take long."""

import contextlib
import time

from known_bugs import known_bug
from pymongo.errors import OperationFailure


@known_bug("KB1233", "PCRE2 cannot be interrupted while it compiles one pattern")
def test_one_pattern_of_many_wide_caseless_ranges_keeps_to_its_time_limit(make_set):
    shop = make_set(1).client.shop
    shop.c.insert_one({})
    pattern = "(?i)" + r"[\x{80}-\x{10ffff}]" * 1500
    began = time.monotonic()
    with contextlib.suppress(OperationFailure):
        shop.c.find_one({"s": {"$regex": pattern}}, max_time_ms=1000)
    assert time.monotonic() - began < 2
