"""All members stand still, and the leader cannot tell for how long."""

import datetime
import time

from job_tools import make_leader
from known_bugs import known_bug
from replica_tools import shift_clock
from replication.test_clocks import DAY, date_of_a_write_at_waking


@known_bug("KB1844", "nothing tells the leader of the freeze until it hears the others")
def test_the_first_write_has_no_date_from_before_the_freeze(make_set):
    members = make_set(3, start=False)
    for member in members.members:
        shift_clock(member, 0)
    members.start().client.shop.drafts.insert_one({})
    for days in range(1, 11):  # On a busy machine the write can come after their messages.
        leader, followers = members.leader(), members.followers()
        for member in members.members:
            member.pause()
        for member in followers:
            shift_clock(member, days * DAY)
        saved = date_of_a_write_at_waking(members, leader, followers)
        assert abs(saved - time.time() - days * DAY) < DAY / 24
        shift_clock(leader, days * DAY)


@known_bug("KB1845", "a read does not wait until the leader can tell the time")
def test_a_read_has_no_time_from_before_the_freeze(make_set):
    members = make_set(3, start=False)
    for member in members.members:
        shift_clock(member, 0)
    client = members.start().client
    client.shop.drafts.insert_one({})
    now = [{"$project": {"now": "$$NOW"}}]
    for days in range(1, 41):  # The read races with the others' next messages.
        for member in members.members:
            member.pause()
        for member in members.members:
            shift_clock(member, days * DAY)
        for member in members.members:
            member.resume()
        read = client.shop.drafts.aggregate(now).next()["now"].replace(tzinfo=datetime.UTC)
        assert abs(read.timestamp() - time.time() - days * DAY) < DAY / 24
        time.sleep(0.33)


@known_bug("KB1852", "a slow leader's dates stop a second after it last heard the others")
def test_a_slow_leader_writes_no_date_from_before_a_pause(make_set):
    members = make_set(3, start=False)
    slow, *followers = members.members
    shift_clock(slow, -DAY)
    members.start().client.shop.drafts.insert_one({})
    for _ in range(10):  # On a busy machine the write can come after their messages.
        make_leader(members, slow)
        members.client.shop.drafts.update_one({}, {"$inc": {"n": 1}})
        for member in members.members:
            member.pause()
        time.sleep(6)
        woke = time.time()
        assert date_of_a_write_at_waking(members, slow, followers) > woke - 3
