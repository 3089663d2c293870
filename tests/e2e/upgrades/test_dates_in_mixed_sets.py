"""Members of 0.6.1 do not tell the time when asked."""

import datetime
import time

from harness import BINARY, wait_until
from job_tools import make_leader
from replica_tools import shift_clock
from replication.test_clocks import DAY
from replication.test_dates import SAVE, seconds


def test_dates_go_on_and_expiry_waits_until_a_majority_is_upgraded(make_set, older):
    members = make_set(3, start=False)
    first, second, _ = members.members
    for member in members.members:
        member.binary = older
    members.start().client.shop.drafts.create_index("saved", expireAfterSeconds=600)
    first.stop()
    first.binary = BINARY
    shift_clock(first, -DAY)
    make_leader(members.start(), first)
    drafts = members.client.shop.drafts
    drafts.update_one({"_id": "fresh"}, SAVE, upsert=True)
    assert abs(seconds(drafts.find_one()["saved"]) - time.time()) < 60
    drafts.insert_one({"_id": "old", "saved": datetime.datetime(2020, 1, 1)})
    time.sleep(2)  # Nothing shows that a pass has been left out.
    assert drafts.find_one("old") or members.leader() is not first

    second.stop()
    second.binary = BINARY
    members.start()
    wait_until(lambda: drafts.distinct("_id") == ["fresh"], "the old draft to expire")


def test_a_fast_or_hung_member_of_a_bare_upgraded_majority_moves_no_date(make_set, older):
    """KB1960"""
    members = make_set(3, start=False)
    right, fast, _ = members.members
    for member in members.members:
        member.binary = older
    members.start()
    shift_clock(fast, DAY)
    for member in (right, fast):
        member.stop()
        member.binary = BINARY
        members.start()
    make_leader(members, right)
    drafts = members.client.shop.drafts
    drafts.create_index("saved", expireAfterSeconds=600)
    drafts.insert_one({"saved": datetime.datetime(2020, 1, 1)})
    wait_until(lambda: drafts.find_one() is None, "a pass that both have answered")
    for hangs in (False, True):
        if hangs:
            fast.pause()
        saved = drafts.find_one_and_update({}, SAVE, upsert=True, return_document=True)["saved"]
        assert abs(seconds(saved) - time.time()) < 60
    fast.resume()
