"""The figures and phases that an operator or a driver is shown mean what the manual says."""

from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

from harness import wait_until
from job_tools import Invoices, make_leader
from replica_tools import FaultyDisk, preload
from statement_tools import ROWS, SMALL_ATOMIC, load, slow_increment


def test_a_migrations_percent_moves_while_it_verifies(make_set):
    members = make_set(1)
    (member,) = members.members
    job = Invoices(members).migrate(2)
    first = job.wait(member, lambda now: now["percent"] > 91, "a point of the comparison")
    assert first["phase"] == "verify" and first["percent"] < 98, first
    assert job.await_end()[0]["percent"] == 100


def test_a_job_is_not_waiting_until_its_result_is_durable(make_set):
    members = make_set(3, start=False)
    leader, slow, absent = members.members
    disk = FaultyDisk(slow)
    make_leader(members.start(), leader)
    invoices = Invoices(members, count=500)
    members.wait_until_caught_up()
    absent.stop()
    disk.fail("hang", "store")
    job = invoices.migrate(2, rate=0)
    assert job.wait(slow, lambda now: now["percent"] >= 98, "the last step")["phase"] == "verify"
    disk.heal()
    job.await_phase(slow, "done")


def test_a_late_member_is_not_done_until_its_result_is_durable(make_set):
    members = make_set(3, start=False)
    leader, slow, _ = members.members
    disk = FaultyDisk(slow)
    make_leader(members.start(), leader)
    invoices = Invoices(members, count=500)
    members.wait_until_caught_up()
    disk.fail("hang", "store")
    job = invoices.migrate(2, rate=0)
    job.wait(leader, lambda now: now["committed"], "the commit")
    wait_until(lambda: invoices.format_on(slow) == 2, "the switch")
    shown = job.wait(slow, lambda now: now["committed"], "the commit")
    assert shown["phase"] == "verify" and shown["percent"] < 100 and slow.jobs()
    disk.heal()
    job.await_phase(slow, "done")


def test_a_statements_progress_does_not_fall_after_a_kill(make_set):
    members = make_set(3, SMALL_ATOMIC)
    member = members.followers()[0]
    collection = load(members.client.shop.c)

    def done():
        jobs = [job for job in member.jobs(all=True) if job["kind"] == "update"]
        return jobs[0]["docsDone"] if jobs else None

    with ThreadPoolExecutor() as pool:
        statement = pool.submit(slow_increment, collection)
        wait_until(done, "the statement to begin")
        member.stop()  # Its store now holds an early record of the statement.
        member.start()
        statement.result()
    wait_until(lambda: done() == ROWS, "the statement to end")
    members.kill_all()
    member.start()
    assert wait_until(lambda: [done()]) in ([None], [ROWS])
    members.start()
    assert done() == ROWS


def test_last_write_dates_are_by_one_clock(make_set):
    members = make_set(3, start=False)
    preload(members.members[0], "fast_clock")
    members.start().client.shop.c.insert_one({})
    near = timedelta(minutes=5)

    def agree_with(leader):
        now = leader.hello()["localTime"]
        dates = [member.hello()["lastWrite"]["lastWriteDate"] for member in members.members]
        return all(abs(date - now) < near for date in dates)

    fast, other = members.members[:2]
    assert fast.hello()["localTime"] - other.hello()["localTime"] > 2 * near
    for leader in (fast, other):
        make_leader(members, leader)
        wait_until(lambda leader=leader: agree_with(leader), f"the clock of {leader}")
