"""Cluster times follow a majority's clocks, and one wrong clock harms nothing."""

import datetime
import time

import pytest
from harness import wait_until
from job_tools import make_leader
from raw_wire import Raw
from replica_tools import preload, reconfigure

DAY = 86400


def shift_clock(member, seconds):
    """The first call takes effect at the member's next start, and later ones at once."""
    link = member.set.root / f"member{member.index}-clock"
    link.with_suffix(".new").symlink_to(str(seconds))
    link.with_suffix(".new").replace(link)
    preload(member, "fast_clock")
    member.env["CLOCK_SHIFT"] = str(link)


def write(client):
    return wait_until(lambda: client.shop.command("insert", "notes", documents=[{}]))[
        "operationTime"
    ]


def test_a_write_has_the_second_in_which_it_ran_and_an_idle_set_moves_on(db):
    before = int(time.time())
    written = write(db.client)
    assert before - 1 <= written.time <= time.time()
    wait_until(lambda: db.command("ping")["operationTime"].time >= written.time + 2)
    at_write = {"level": "snapshot", "atClusterTime": written}
    cursor = db.client.shop.command("find", "notes", readConcern=at_write)["cursor"]
    assert (len(cursor["firstBatch"]), cursor["atClusterTime"]) == (1, written)


@pytest.mark.parametrize("shift", [2 * DAY, -2 * DAY])
@pytest.mark.parametrize("jumps", [False, True])
def test_a_leader_with_a_wrong_clock_expires_only_what_is_old(make_set, shift, jumps):
    members = make_set(3, start=False)
    odd = members.members[0]
    shift_clock(odd, 0 if jumps else shift)
    members.start()
    make_leader(members, odd)
    drafts = members.client.shop.drafts
    now = datetime.datetime.now(datetime.UTC)
    drafts.insert_one({"_id": "by the client", "saved": now})
    drafts.create_index("saved", expireAfterSeconds=DAY)
    shift_clock(odd, shift)
    dates = {"saved": True, "stamp": {"$type": "timestamp"}}
    drafts.update_one({"_id": "by operator"}, {"$currentDate": dates}, upsert=True)
    drafts.update_one({"_id": "by pipeline"}, [{"$set": {"saved": "$$NOW"}}], upsert=True)
    drafts.insert_one({"_id": "old", "saved": now - datetime.timedelta(hours=25)})
    wait_until(lambda: drafts.find_one("old") is None, "the old draft to expire")
    assert drafts.distinct("_id") == ["by operator", "by pipeline", "by the client"]
    for stamp in (drafts.find_one("by operator")["stamp"], write(members.client)):
        assert now.timestamp() - 60 < stamp.time < time.time() + 2


@pytest.mark.parametrize("attempt", range(6))
def test_a_founder_with_a_fast_clock_hears_its_voters_clocks_first(make_set, attempt):
    members = make_set(3, start=False)
    shift_clock(members.members[attempt % 3], DAY)
    assert write(members.start().client).time < time.time() + 2


def test_a_slow_leader_writes_true_dates_while_a_member_is_down(make_set):
    members = make_set(3)
    slow, down = members.followers()
    down.stop()
    shift_clock(slow, -DAY)
    slow.restart()
    slow.wait_until_serving()
    make_leader(members, slow)
    drafts = members.client.shop.drafts
    drafts.update_one({}, {"$currentDate": {"saved": True}}, upsert=True)
    saved = drafts.find_one()["saved"].replace(tzinfo=datetime.UTC)
    assert abs(saved.timestamp() - time.time()) < DAY / 24


def test_a_clock_that_is_put_ahead_is_not_taken_for_a_queue(make_set):
    members = make_set(1, start=False)
    shift_clock(members.members[0], DAY)
    with Raw(members.start().leader()) as connection:
        end = time.monotonic() + 2
        while time.monotonic() < end:
            assert connection.command({"find": "drafts"})["ok"]


def test_times_rise_through_a_restart_and_a_force_with_the_clock_put_back(make_set):
    members = make_set(2)
    founded = write(members.client)
    wait_until(lambda: write(members.client).time > founded.time + 2)
    times = [write(members.client)]
    members.kill_all()
    for member in members.members:
        shift_clock(member, -DAY)
    times.append(write(members.start().client))
    members.wait_until_caught_up()
    survivor, lost = members.members
    lost.kill()
    wait_until(lambda: reconfigure(survivor, [survivor], force=True), "the force")
    times.append(write(survivor.client))
    assert times[0] < times[1] and times[1].time < times[2].time
