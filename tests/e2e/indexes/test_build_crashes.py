"""Index builds through SIGKILL, under writes to the indexed fields."""

import re

import pytest
from harness import wait_until
from job_tools import BY_FIRM, BY_SERIAL, BY_TAG, DOCUMENTS, Invoices, make_leader, run_files


@pytest.mark.parametrize("victims", ["follower", "leader", "all"])
def test_a_build_resumes_after_a_kill_in_every_phase(make_set, victims):
    members = make_set(5)
    choose = {
        "follower": lambda: members.followers()[:1],
        "leader": lambda: [members.leader()],
        "all": lambda: members.members,
    }[victims]
    with Invoices(members) as invoices:
        job = invoices.build(BY_FIRM, BY_TAG, BY_SERIAL, rate=1)
        job.crash_in_every_phase(invoices, choose)
        job.await_end()
    invoices.check(BY_FIRM, BY_TAG, BY_SERIAL)
    wait_until(lambda: not any(map(run_files, members.members)), "the runs to be removed")


def test_leadership_moves_back_and_forth_in_every_phase(make_set):
    members = make_set(3)
    a, b, c = members.members
    with Invoices(members) as invoices:
        job = invoices.build(BY_FIRM, BY_SERIAL, rate=1)
        for phase in ("scan", "merge", "drain"):
            job.hold(a, phase)
            for member in (a, b, a, c):
                make_leader(members, member)
            if phase == "merge":
                invoices.await_writes(DOCUMENTS)
        assert [ended["docsRedone"] for ended in job.await_end()] == [0, 0, 0]
    invoices.check(BY_FIRM, BY_SERIAL)


def test_damaged_and_missing_runs_are_scanned_again(make_set):
    members = make_set(1)
    member = members.leader()
    with Invoices(members) as invoices:
        job = invoices.build(BY_FIRM)
        job.hold(member, "scan", share=0.5)
        job.await_checkpoint(member)
        member.stop()
        largest, second, *_ = sorted(run_files(member), key=lambda path: -path.stat().st_size)
        largest.unlink()
        damaged = bytearray(second.read_bytes())
        damaged[len(damaged) // 2] ^= 1
        second.write_bytes(damaged)
        members.start()
        assert job.await_end()[0]["docsRedone"] > 0
    assert member.log().count("documents again") == 2
    invoices.check(BY_FIRM)


def test_a_job_that_kills_every_member_at_each_start_can_still_be_aborted(make_set):
    members = make_set(3)
    invoices = Invoices(members)
    job = invoices.build(BY_FIRM, rate=1)
    for member in members.members:
        job.await_checkpoint(member)
    for member in members.members:
        member.stop()

    def dies_in_the_job(member):
        earlier = len(member.log())
        member.start()
        news = wait_until(
            lambda: re.search("resumes at|died . times", member.log()[earlier:]), interval=0.005
        )
        if news[0] == "resumes at":
            member.kill()
        return not member.running

    for _ in range(3):
        assert all(dies_in_the_job(member) for member in members.members)
    assert not any(dies_in_the_job(member) for member in members.members)
    job.control("abort")
    assert all("operator" in ended["error"] for ended in job.await_end("aborted"))
    invoices.check()
    wait_until(lambda: not any(map(run_files, members.members)), "the runs to be removed")


def test_a_wiped_member_continues_from_its_donors_progress(make_set):
    members = make_set(3, flags=["--log-retention-mb", "1"])
    with Invoices(members) as invoices:
        job = invoices.build(BY_FIRM, BY_TAG)
        wiped, donor = members.followers()
        job.hold(donor, "merge")
        job.await_checkpoint(donor)
        wiped.kill()
        wiped.wipe()
        # The paused build also outlasts many trimmings of the log.
        job.control("pause")
        for _ in range(12):
            members.client.shop.filler.insert_one({"bytes": bytes(8 << 20)})
        members.start()
        members.wait_until_caught_up()
        copied = job.on(wiped)
        assert copied["phase"] == "merge" and copied["percent"] > 60
        job.control("resume")
        assert [ended["docsRedone"] for ended in job.await_end()] == [0, 0, 0]
    assert "begins" not in wiped.log().split("resumes at")[-1]
    invoices.check(BY_FIRM, BY_TAG)


def test_short_builds_in_new_collections_outlive_kills_without_running_again(make_set):
    members = make_set(1)
    member, db = members.leader(), members.client.shop
    for crash in range(2):
        for name in (f"a{crash}", f"b{crash}"):
            db[name].insert_many({"x": i, "y": -i, "z": 0} for i in range(3000))
            for field in "xyz":
                db[name].create_index(field)
                db[name].update_many({"x": {"$lt": 20}}, {"$inc": {"y": 1, "z": 1}})
            db[name].drop_index("y_1")
        member.kill()
        members.start()
        for name in db.list_collection_names():
            checked = db.command("validate", name)
            assert checked["valid"] and set(checked["keysPerIndex"]) == {"_id_", "x_1", "z_1"}
    assert member.log().count("begins, over") == 12
