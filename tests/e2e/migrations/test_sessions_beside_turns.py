"""A member waits once for its snapshot sessions before it migrates in place."""

import time

from harness import wait_until
from job_tools import Invoices, Job, make_leader
from migrations.test_full_turn import leave_free
from migrations.test_migration_in_place import serves
from migrations.test_service_during_a_turn import make_tight, tight_set
from own_disk import own_disk
from pymongo import IndexModel
from refusals import refused

SESSION_SECONDS = 300


def awaits_sessions(job, member):
    return "snapshot sessions" in job.on(member).get("note", "")


def with_a_tight_follower(make_set):
    members = make_set(3, start=False)
    tight = members.members[2]
    make_tight(tight)
    make_leader(members.start(), members.members[0])
    return members, tight


def test_a_session_lasts_its_time_and_keeps_no_member_aside(make_set):
    """KB903, KB825"""
    members = tight_set(make_set)
    invoices = Invoices(members, count=1)
    members.wait_until_caught_up()
    began = time.monotonic()
    with members.client.start_session(snapshot=True) as session:
        before = wait_until(lambda: invoices.collection.find_one(session=session))
        at = {"level": "snapshot", "atClusterTime": session._snapshot_time}
        invoices.collection.update_one({}, {"$inc": {"total": 1}})
        invoices.migrate(2, rate=0)
        while time.monotonic() < began + SESSION_SECONDS - 20:
            assert invoices.collection.find_one(session=session) == before
            for member in members.members:
                wait_until(lambda m=member: serves(m), "it to serve", timeout=10)
                reply = wait_until(
                    lambda m=member: m.client.shop.command("find", "invoices", readConcern=at),
                    "the snapshot",
                    timeout=10,
                )
                assert reply["cursor"]["firstBatch"] == [before]
            time.sleep(1)
    time.sleep(max(0, began + SESSION_SECONDS + 10 - time.monotonic()))
    wait_until(lambda: all(invoices.format_on(m) == 2 for m in members.members), "the migration")


def test_later_sessions_do_not_prolong_the_wait_and_still_read_other_collections(make_set):
    members, tight = with_a_tight_follower(make_set)
    invoices, client = Invoices(members, count=100), tight.client
    shop = client.shop
    before = [{"_id": n, "a": n} for n in range(100)]
    for name in ("changed", "dropped"):
        members.client.shop[name].insert_many(before)
        members.client.shop[name].create_indexes([IndexModel("a")], commitQuorum=3)
    members.wait_until_caught_up()
    with client.start_session(snapshot=True) as session:
        wait_until(lambda: shop.changed.find_one(session=session))
    began = time.monotonic()
    job = invoices.migrate(2, rate=0)
    wait_until(lambda: awaits_sessions(job, tight), "its wait")
    time.sleep(max(0, began + SESSION_SECONDS - 60 - time.monotonic()))
    with client.start_session(snapshot=True) as session:
        assert wait_until(lambda: list(shop.changed.find(session=session))) == before
        members.client.shop.changed.update_many({}, {"$inc": {"a": 1000}})
        members.client.shop.dropped.drop()
        wait_until(lambda: invoices.format_on(tight) == 2, "its turn", timeout=70 + 120)
        members.wait_until_healthy()
        for name in ("changed", "dropped"):
            for hint in ("_id_", "a_1"):
                assert list(shop[name].find(hint=hint, session=session)) == before
        with refused(239):
            shop.invoices.find_one(session=session)
        lookup = {"$lookup": {"from": "invoices", "pipeline": [], "as": "all"}}
        with refused(239):
            shop.changed.aggregate([lookup], session=session)
    with client.start_session(snapshot=True) as session:
        assert shop.invoices.count_documents({}, session=session) == 100


def test_the_end_of_another_migration_does_not_prolong_the_wait(make_set):
    """KB1832"""
    members, tight = with_a_tight_follower(make_set)
    invoices, shop = Invoices(members, count=100), members.client.shop
    shop.other.insert_many({"_id": n, "firm": n % 9} for n in range(2000))
    other = shop.command("migrate", "other", to=2, clusterBy="firm", docsPerSecond=1)["jobId"]
    Job(members, other).control("pause")

    def begin_a_session():
        with members.client.start_session(snapshot=True) as session:
            wait_until(lambda: invoices.collection.find_one(session=session))
        members.wait_until_caught_up()

    begin_a_session()
    began = time.monotonic()
    job = invoices.migrate(2, rate=0)
    wait_until(lambda: awaits_sessions(job, tight), "its wait")
    time.sleep(max(0, began + SESSION_SECONDS - 60 - time.monotonic()))
    begin_a_session()
    shop.other.drop()
    wait_until(lambda: invoices.format_on(tight) == 2, "its turn", timeout=70 + 120)


def test_a_member_whose_second_copy_has_run_out_of_room_does_not_wait(make_set):
    members = make_set(3, flags=["--cache-mb", 64], start=False)
    tight = members.members[2]
    with own_disk(tight, 600):
        invoices = Invoices(members.start(), count=3000)
        job = invoices.migrate(2, rate=1)
        job.await_phase(tight, "scan")
        with members.client.start_session(snapshot=True) as session:
            wait_until(lambda: invoices.collection.find_one(session=session))
        members.wait_until_caught_up()

        def is_in_place():
            leave_free(tight, 178)  # Below the line for jobs, with room for a turn.
            return "in place, for lack of room" in tight.log()

        wait_until(is_in_place, "its turn")
