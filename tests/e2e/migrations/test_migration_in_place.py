"""Members without room for two copies step aside in turn, and migrate in place."""

import os
import time

import pytest
from harness import underway, wait_until
from job_tools import BY_FIRM, BY_SERIAL, BY_TAG, Invoices, Job
from pymongo.errors import NotPrimaryError
from replica_tools import preload

FREE_BYTES = 180 << 20  # Enough for writes and to migrate in place, but below the line for jobs.
PHASES = ["scan", "merge", "verify", "drain"]


@pytest.fixture
def invoices(make_set):
    members = make_set(3)
    invoices = Invoices(members, count=3000)
    invoices.collection.create_indexes([BY_TAG, BY_SERIAL])
    invoices.check(BY_TAG, BY_SERIAL)
    set_free_bytes(members, FREE_BYTES)
    return invoices


def set_free_bytes(members, free_bytes):
    for member in members.members:
        member.stop()
        preload(member, "small_disk")
        member.env |= {"DISK_DIR": str(member.dir / "none"), "DISK_BYTES": str(free_bytes)}
    members.start().wait_until_healthy()


def serves(member):
    hello = member.client.admin.command("hello")
    return hello["isWritablePrimary"] or hello["secondary"]


def hold(invoices, phase):
    """Begins a migration, and slows it to a crawl once its first member is in that phase."""
    members = invoices.set
    job = invoices.migrate(2)
    [aside] = wait_until(lambda: [m for m in members.members if not serves(m)], "a turn")
    job.wait(aside, lambda state: state["docsDone"] > 0, "the scan")
    job.limit(1)
    invoices.await_writes(3000)
    if phase != "scan":
        job.limit(600)
        job.await_phase(aside, phase)
        job.limit(1)
    return job, aside


def finish(invoices, job, to=2):
    members = invoices.set
    job.limit(0)

    def has_ended():
        # The second look rules out that one member came back and the next left during the first.
        aside = [member for member in members.members if not serves(member)]
        assert len(aside) < 2 or any(map(serves, aside))
        return not aside and all(
            not m.jobs() and invoices.format_on(m) == to for m in members.members
        )

    wait_until(has_ended, f"format {to}")


def test_members_take_turns_in_both_directions(invoices):
    large = {"_id": -1, "firm": 1, "total": 0, "serial": "", "tags": [], "pdf": os.urandom(200_000)}
    invoices.model[-1] = large
    invoices.collection.insert_one(large)
    with invoices:
        job, aside = hold(invoices, "scan")
        with pytest.raises(NotPrimaryError, match="in place"):
            invoices.on(aside).find_one()
        for large["firm"] in range(5):  # The log has only overlays of it.
            invoices.collection.update_one({"_id": -1}, {"$set": {"firm": large["firm"]}})
    invoices.collection.update_many({}, {"$set": {"note": "n" * 3000}})  # It takes pieces.
    for document in invoices.model.values():
        document["note"] = "n" * 3000
    finish(invoices, job)
    invoices.check(BY_TAG, BY_SERIAL)
    with invoices:
        finish(invoices, invoices.migrate(1), to=1)
    invoices.check(BY_TAG, BY_SERIAL)
    assert all(m.log().count("for lack of room for two copies") == 2 for m in invoices.set.members)


@pytest.mark.parametrize("phase", PHASES)
def test_it_outlasts_a_pause_and_kills(invoices, phase):
    members = invoices.set
    with invoices:
        job, aside = hold(invoices, phase)
        job.control("pause")
        job.wait(aside, lambda state: state.get("note") == "paused", "the pause")
        leader = members.leader()
        leader.kill()
        invoices.await_writes(200)  # They need the vote and the log of the one that is aside.
        leader.start()
        leader.wait_until_serving()
        job.control("resume")
        aside.kill()
        aside.start()
        finish(invoices, job)
    invoices.check(BY_TAG, BY_SERIAL)
    assert "copying the store" not in aside.log()


@pytest.mark.parametrize("phase", PHASES)
def test_an_abort_returns_every_member_to_the_old_format(invoices, phase):
    with invoices:
        job, _ = hold(invoices, phase)
        job.control("abort")
        [back] = (
            each["id"] for each in invoices.set.leader().jobs(all=True) if each["id"] > job.id
        )
        finish(invoices, Job(invoices.set, back), to=1)
    invoices.check(BY_TAG, BY_SERIAL)


@pytest.mark.parametrize("phase", ["scan", "drain"])
@pytest.mark.parametrize("itself", [True, False])
def test_a_member_may_be_wiped(invoices, phase, itself):
    members = invoices.set
    with invoices:
        job, aside = hold(invoices, phase)
        [other] = set(members.members) - {aside, members.leader()}
        wiped = aside if itself else other
        wiped.kill()
        wiped.wipe()
        wiped.start()
        job.limit(0)
        wiped.wait_until_serving()
        finish(invoices, job)
    invoices.check(BY_TAG, BY_SERIAL)


def test_a_build_waits_for_it(invoices):
    with invoices:
        job, aside = hold(invoices, "merge")
        build = invoices.build(BY_FIRM, rate=0)
        build.wait(aside, lambda state: state.get("note") == f"held behind job {job.id}", "a note")
        job.await_end()
    set_free_bytes(invoices.set, 1 << 30)
    invoices.check(BY_TAG, BY_SERIAL, BY_FIRM)


def test_it_waits_for_an_open_cursor(invoices):
    members = invoices.set
    cursors = [invoices.on(member).find(batch_size=10) for member in members.members]
    firsts = [next(cursor) for cursor in cursors]
    job = invoices.migrate(2, rate=0)
    wait_until(lambda: any("open cursors" in job.on(m).get("note", "") for m in members.members))
    time.sleep(1)
    for first, cursor in zip(firsts, cursors, strict=True):
        assert {each["_id"]: each for each in [first, *cursor]} == invoices.model
    finish(invoices, job)


def test_a_backup_comes_from_a_member_that_serves(invoices, make_set, tmp_path):
    with invoices:
        job, _ = hold(invoices, "merge")
    underway("backup", tmp_path / "backup", "--uri", invoices.set.uri)
    invoices.set = job.set = make_set(1, start=False)
    underway("restore", tmp_path / "backup", "--dir", invoices.set.members[0].dir)
    invoices.set.start()
    finish(invoices, job)
    invoices.check(BY_TAG, BY_SERIAL)
