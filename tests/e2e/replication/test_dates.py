"""Dates and expiry go only by clock readings that were taken after they were asked for."""

import datetime
import re
import time

import pytest
from harness import wait_until
from job_tools import make_leader
from monitoring.test_web import get, start_with_http
from raw_wire import Raw
from refusals import refused
from replica_tools import shift_clock
from replication.test_clocks import DAY, date_of_a_write_at_waking, write
from statement_tools import AS_JOB, ROWS, SMALL_ATOMIC, load

NOW = [{"$project": {"now": "$$NOW"}}]
SAVE = {"$currentDate": {"saved": True}}


def seconds(date):
    return date.replace(tzinfo=datetime.UTC).timestamp()


def metric(members, name):
    """Its sum over those that run, whichever leads."""
    pages = (get(members.http[member.index], "/metrics")[1] for member in members.running())
    return sum(int(re.search(rf"^underway_{name} (\d+)", page, re.M)[1]) for page in pages)


@pytest.fixture
def members(make_set):
    """Three, whose clocks can be stepped. The first leads, and has one draft."""
    members = make_set(3, SMALL_ATOMIC, start=False)
    members.http = start_with_http(members)
    for member in members.members:
        shift_clock(member, 0)
    make_leader(members.start(), members.members[0])
    members.client.shop.drafts.insert_one({})
    members.wait_until_caught_up()
    return members


def test_the_first_write_has_no_date_from_before_a_freeze(members):
    """KB1844. The leader's clock is put right only after it wakes."""
    for days in range(1, 11):  # On a busy machine the write can come after their messages.
        leader, followers = members.leader(), members.followers()
        for member in members.members:
            member.pause()
        for member in followers:
            shift_clock(member, days * DAY)
        saved = date_of_a_write_at_waking(members, leader, followers)
        assert abs(saved - time.time() - days * DAY) < DAY / 24
        shift_clock(leader, days * DAY)


def test_a_read_has_no_time_from_before_a_freeze(members):
    """KB1845"""
    for days in range(1, 41):  # The read races with the others' next messages.
        for member in members.members:
            member.pause()
        for member in members.members:
            shift_clock(member, days * DAY)
        for member in members.members:
            member.resume()
        read = seconds(members.client.shop.drafts.aggregate(NOW).next()["now"])
        assert abs(read - time.time() - days * DAY) < DAY / 24


def test_a_slow_leader_writes_no_date_from_before_a_pause(members):
    """KB1852"""
    slow, *followers = members.members
    shift_clock(slow, -DAY)
    members.client.shop.drafts.update_one({}, {"$inc": {"n": 1}})
    for member in members.members:
        member.pause()
    time.sleep(3)
    woke = time.time()
    assert date_of_a_write_at_waking(members, slow, followers) > woke - 0.01


def test_a_dead_member_does_not_outvote_a_right_clock(members):
    """KB1900. After a freeze, the other follower's clock is still behind."""
    leader, _, dead = members.members
    dead.kill()
    shift_clock(leader, DAY)
    drafts = members.client.shop.drafts
    drafts.update_one({}, SAVE)
    assert seconds(drafts.find_one()["saved"]) > time.time() + DAY - 60


def test_a_dead_members_fast_clock_expires_nothing_and_moves_no_cluster_time(members):
    """KB1901"""
    leader, _, dead = members.members
    drafts = members.client.shop.drafts
    drafts.create_index("saved", expireAfterSeconds=600)
    drafts.update_one({}, SAVE)
    shift_clock(dead, 2 * DAY)
    time.sleep(0.5)  # It tells the others.
    dead.kill()
    time.sleep(3)  # It has gone silent.
    shift_clock(leader, DAY)
    wait_until(lambda: metric(members, "expiry_delay_seconds") > DAY / 2, "a pass")
    drafts.insert_one({"_id": "old", "saved": datetime.datetime(2020, 1, 1)})
    wait_until(lambda: drafts.find_one("old") is None, "the old draft to expire")
    assert drafts.count_documents({}) == 1
    assert write(members.client).time < time.time() + 60


def test_only_what_needs_a_date_asks_for_the_time(members):
    shop = members.client.shop
    shop.create_collection("dated", viewOn="drafts", pipeline=NOW)
    shop.create_collection("checked", validator={"$expr": {"$lte": ["$saved", "$$NOW"]}})
    join = [{"$lookup": {"from": "dated", "pipeline": [], "as": "dates"}}]

    def rounds(work):
        before = metric(members, "clock_rounds_total")
        work()
        return metric(members, "clock_rounds_total") - before

    assert rounds(lambda: shop.drafts.insert_one({"text": "$$NOW"})) == 0
    assert rounds(lambda: shop.drafts.update_many({}, {"$inc": {"n": 1}})) == 0
    assert rounds(lambda: list(shop.drafts.aggregate([{"$project": {"n": "$n"}}]))) == 0
    for work in (
        lambda: shop.drafts.update_many({}, SAVE),
        lambda: shop.drafts.find_one_and_update({}, SAVE, projection={"now": "$$NOW"}),
        lambda: shop.drafts.delete_many({"$expr": {"$eq": ["$n", "$$NOW"]}}),
        lambda: shop.drafts.count_documents({"$expr": {"$lt": ["$saved", "$$NOW"]}}),
        lambda: shop.dated.find_one(),
        lambda: list(shop.drafts.aggregate(join, batchSize=1)),
        lambda: shop.drafts.aggregate([*NOW, {"$out": "copy"}]),
        lambda: shop.drafts.watch([{"$set": {"now": "$$NOW"}}]).close(),
        lambda: shop.checked.insert_many([{}, {}]),
        lambda: shop.checked.update_many({}, SAVE),
    ):
        assert rounds(work) == 1
    joined = shop.drafts.aggregate(join, batchSize=1)
    assert len({each["now"] for draft in joined for each in draft["dates"]}) == 1


def test_a_transaction_that_waits_for_the_time_keeps_its_snapshot(members):
    drafts = members.client.shop.drafts
    with members.client.start_session() as session, session.start_transaction():
        drafts.find_one(session=session)
        drafts.insert_one({})
        assert len(list(drafts.aggregate(NOW, session=session))) == 1


def test_each_batch_of_a_job_asks_anew_and_its_now_stays(members):
    rows = load(members.client.shop.rows)
    step = {"q": {}, "u": SAVE, "multi": True}
    assert rows.database.command("update", "rows", updates=[step], **AS_JOB)["n"] == ROWS
    assert metric(members, "clock_rounds_total") >= ROWS / 512
    began = time.time()
    rows.update_many({}, [{"$set": {"saved": "$$NOW"}}], **AS_JOB)
    (saved,) = rows.distinct("saved")
    assert began - 0.01 < seconds(saved) < time.time()


def test_a_date_needs_a_majority_and_other_reads_do_not(members):
    *lost, survivor = members.members
    members.kill_together(lost)
    read = {"aggregate": "drafts", "cursor": {}, "$readPreference": {"mode": "secondary"}}
    with Raw(survivor) as connection:
        refusal = connection.command(read | {"pipeline": NOW}, "shop")
        assert refusal["code"] == 262 and "the clocks of a majority" in refusal["errmsg"]
        assert len(connection.command(read | {"pipeline": []}, "shop")["cursor"]["firstBatch"]) == 1
        lost[0].start()
        wait_until(lambda: connection.command(read | {"pipeline": NOW}, "shop")["ok"], "the time")


def test_a_validators_now_judges_writes_in_and_outside_transactions(members):
    shop = members.client.shop
    checked = shop.create_collection("checked", validator={"$expr": {"$lte": ["$saved", "$$NOW"]}})
    with members.client.start_session() as session, session.start_transaction():
        checked.insert_one({"saved": datetime.datetime(2020, 1, 1)}, session=session)
        checked.update_one({}, SAVE, session=session)
    with refused(121):
        checked.insert_one({"saved": datetime.datetime(9000, 1, 1)})
    assert checked.count_documents({}) == 1
