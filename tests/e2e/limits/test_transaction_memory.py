"""A member near the end of the memory for transactions."""

import re
from pathlib import Path

import pytest
from harness import BINARY
from pymongo.errors import OperationFailure


@pytest.mark.skipif("san/" in BINARY, reason="a sanitizer has its own allocator")
def test_open_transactions_hold_no_more_than_their_limit(make_set):
    members = make_set(1)
    notes = members.client.shop.notes
    notes.create_index("tags")

    def resident_mb():
        status = Path(f"/proc/{members.members[0].process.pid}/status").read_text()
        return int(re.search(r"VmRSS:\s+(\d+) kB", status)[1]) >> 10

    def fill():
        for _ in range(9000):
            sessions.append(members.client.start_session())
            sessions[-1].start_transaction()
            notes.insert_one({"tags": list(range(1000))}, session=sessions[-1])

    before, sessions = resident_mb(), []
    with pytest.raises(OperationFailure):
        fill()
    assert resident_mb() - before <= 256
