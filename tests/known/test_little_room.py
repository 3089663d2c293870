"""A member near the end of its disk, or of the memory for transactions."""

import re
from functools import partial
from pathlib import Path

import pytest
from harness import wait_until
from known_bugs import known_bug
from pymongo.errors import OperationFailure
from replication import test_catch_up as catch_up


@known_bug("KB664", "with under 256 MiB free, a follower declines entries while it applies its log")
def test_a_follower_with_little_room_takes_entries(make_set, monkeypatch):
    monkeypatch.setattr(catch_up, "wait_until", partial(wait_until, timeout=15))
    catch_up.test_a_follower_takes_entries_while_it_applies_a_long_log_that_it_began_with(
        make_set, free_mb=100
    )


@known_bug("KB641", "the allocator's overhead is not charged to open transactions")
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
