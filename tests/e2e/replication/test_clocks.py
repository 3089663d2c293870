"""Cluster times follow a majority's clocks, and one wrong clock harms nothing."""

import datetime
import itertools
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import wait_until
from job_tools import make_leader
from raw_wire import Raw
from replica_tools import SHORT_RETENTION, outrun_retention, reconfigure, shift_clock
from replication.test_placement import place

DAY = 86400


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


def test_a_write_after_a_freeze_of_all_machines_has_no_date_from_before_it(make_set):
    """KB1823. Their steady clocks miss a freeze, so their wall clocks seem to leap."""
    members = make_set(3, start=False)
    for member in members.members:
        shift_clock(member, 0)
    drafts = members.start().client.shop.drafts
    drafts.insert_one({"_id": 0})
    for days in range(1, 6):
        for member in members.members:
            member.pause()
        for member in members.members:
            shift_clock(member, days * DAY)
        for member in members.members:
            member.resume()
        drafts.update_one({}, {"$currentDate": {"saved": True}})
        saved = drafts.find_one()["saved"].replace(tzinfo=datetime.UTC)
        assert abs(saved.timestamp() - time.time() - days * DAY) < DAY / 24


def date_of_a_write_at_waking(members, leader, followers):
    """Resumes the paused members. The leader gets the write before the others run."""
    with ThreadPoolExecutor() as pool:
        leader.resume()
        time.sleep(0.05)
        now = {"$currentDate": {"saved": True}}
        written = pool.submit(members.client.shop.drafts.update_one, {}, now)
        time.sleep(0.1)
        for member in followers:
            member.resume()
        written.result()
    return members.client.shop.drafts.find_one()["saved"].replace(tzinfo=datetime.UTC).timestamp()


def test_messages_that_waited_out_a_pause_of_all_members_make_no_date_early(make_set):
    """KB1843"""
    members = make_set(3)
    members.client.shop.drafts.insert_one({})
    leader, followers = members.leader(), members.followers()
    leader.pause()
    time.sleep(0.3)
    for member in followers:
        member.pause()
    time.sleep(8)
    woke = time.time()
    assert date_of_a_write_at_waking(members, leader, followers) > woke - 4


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


def led_by_a_clock_that_can_step(make_set):
    members = make_set(3, start=False)
    odd = members.members[0]
    shift_clock(odd, 0)
    make_leader(members.start(), odd)
    return members.client.shop, odd


@pytest.mark.parametrize("shift", [DAY, -DAY])
def test_a_step_of_the_leaders_clock_during_a_statement_changes_no_date(make_set, shift):
    shop, odd = led_by_a_clock_that_can_step(make_set)
    shop.drafts.insert_many({} for _ in range(20_000))
    dates = {"$currentDate": {"saved": True, "stamp": {"$type": "timestamp"}}}
    with ThreadPoolExecutor() as pool:
        renewal = pool.submit(shop.drafts.update_many, {}, dates)
        for step in itertools.takewhile(lambda _: not renewal.done(), itertools.cycle([shift, 0])):
            shift_clock(odd, step)
            time.sleep(0.003)
    assert renewal.result().modified_count == 20_000
    for draft in shop.drafts.find():
        saved = draft["saved"].replace(tzinfo=datetime.UTC).timestamp()
        assert abs(saved - time.time()) < 3600 > abs(draft["stamp"].time - time.time())


def test_validators_and_reads_use_the_sets_time(make_set):
    shop, odd = led_by_a_clock_that_can_step(make_set)
    not_future = {"$expr": {"$lte": ["$saved", {"$add": ["$$NOW", 60_000]}]}}
    drafts = shop.create_collection("drafts", validator=not_future)
    shift_clock(odd, -DAY)
    drafts.insert_one({"saved": datetime.datetime.now(datetime.UTC)})
    assert len(list(drafts.find(not_future))) == drafts.count_documents(not_future) == 1


def test_a_member_that_starts_alone_with_a_fast_clock_keeps_its_history(make_set):
    members = make_set(3, flags=[*SHORT_RETENTION, "--history-hours", 24])
    odd = members.members[0]

    def oldest():
        return min(
            (path.name.split("-")[0] for path in odd.dir.glob("log/history/*-*")), default=""
        )

    outrun_retention(members)
    kept = wait_until(oldest, "some history")
    members.kill_all()
    shift_clock(odd, 2 * DAY)
    odd.start()
    time.sleep(3)  # Nothing shows that it has considered its history.
    odd.kill()
    assert oldest() == kept


@pytest.mark.timed
@pytest.mark.parametrize("restarts", [False, True])
def test_cluster_times_move_on_beside_a_slow_clock_and_a_dead_member(make_set, restarts):
    members = make_set(3, start=False)
    right, slow, dead = members.members
    shift_clock(slow, 0)
    members.start().wait_until_caught_up()
    write(members.client)
    members.kill_together(members.members if restarts else [dead])
    shift_clock(slow, -DAY)
    if restarts:
        right.start()
        slow.start()
    write(members.client)
    soon = time.time() + 2
    wait_until(lambda: write(members.client).time > soon, "a later second", 6, interval=0.5)
    assert write(members.client).time <= time.time()


def test_expiry_waits_beside_a_slow_clock_and_a_dead_member_until_the_clock_is_right(make_set):
    """KB748"""
    members = make_set(3, start=False)
    right, slow, dead = members.members
    shift_clock(slow, -DAY)
    make_leader(members.start(), right)
    drafts = members.client.shop.drafts
    drafts.create_index("saved", expireAfterSeconds=0)
    dead.kill()
    write(members.client)
    now = datetime.datetime.now(datetime.UTC)
    drafts.insert_many({"_id": days, "saved": now - datetime.timedelta(days)} for days in (0, 2))
    wait_until(lambda: drafts.distinct("_id") == [0], "what is old by both clocks to expire")
    shift_clock(slow, 0)
    wait_until(lambda: drafts.find_one() is None, "the other draft to expire")


def force_a_remote_site_with_one_fast_clock(members):
    _, *remote = members.members
    fast, *right = remote
    for member in remote:
        wait_until(lambda m=member: place(members, {m: {"votes": 0, "priority": 0}}))
    write(members.client)
    members.wait_until_caught_up()
    members.kill_together(right)
    write(members.client)  # The longest log wins the force.
    members.wait_until_caught_up()
    members.kill_all()
    shift_clock(fast, DAY)
    for member in remote:
        member.start()
    wait_until(lambda: reconfigure(fast, remote, force=True), "the force")
    return members.renew_client()


def test_a_forced_remote_site_follows_the_majority_of_its_clocks(make_set):
    for _ in range(3):  # So that no lucky election passes for a fix.
        stamp = write(force_a_remote_site_with_one_fast_clock(make_set(4)))
        assert stamp.time < time.time() + 60
