"""A snapshot session begins during a migration in place."""

from harness import wait_until
from job_tools import Invoices
from known_bugs import known_bug, outcome
from migrations.test_service_during_a_turn import await_release
from migrations.test_sessions_beside_turns import with_a_tight_follower


@known_bug("KB903", "a member cannot serve the sessions that began after it got its turn")
def test_a_session_that_begins_during_a_turn_reads_on_that_member(make_set):
    members, tight = with_a_tight_follower(make_set)
    invoices = Invoices(members, count=3000)
    job = invoices.migrate(2, rate=5)
    await_release([tight], job)
    with members.client.start_session(snapshot=True) as session:
        before = wait_until(lambda: invoices.collection.find_one(session=session))
        at = {"level": "snapshot", "atClusterTime": session._snapshot_time}
        invoices.collection.insert_one({"firm": 1})
        job.limit(0)
        wait_until(lambda: invoices.format_on(tight) == 2, "its turn")
        members.wait_until_healthy()
        options = {"filter": {"_id": before["_id"]}, "readConcern": at}
        shop = tight.client.shop
        read = outcome(lambda: shop.command("find", "invoices", **options)["cursor"]["firstBatch"])
        assert read == [before]
