"""A snapshot session is open during a migration in place."""

from harness import wait_until
from job_tools import Invoices
from known_bugs import known_bug
from migrations.test_service_during_a_turn import tight_set


@known_bug("KB903", "a turn frees the old copy that a session of the migrating collection reads")
def test_a_snapshot_session_outlasts_a_migration_in_place(make_set):
    members = tight_set(make_set)
    invoices = Invoices(members, count=1)
    with members.client.start_session(snapshot=True) as session:

        def read():
            return invoices.collection.find_one(session=session)

        before = wait_until(read)
        invoices.migrate(2, rate=0)
        wait_until(lambda: all(invoices.format_on(m) == 2 for m in members.members), "the turns")
        members.wait_until_healthy()
        assert wait_until(read, "the snapshot", timeout=2) == before
