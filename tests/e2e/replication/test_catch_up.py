"""Members that the log no longer reaches copy a store. Catalogue rows 30 and 32."""

import os
import re
import time

import pytest
from harness import underway, wait_until
from job_tools import BY_FIRM, BY_SERIAL, BY_TAG, DOCUMENTS, Invoices
from replica_tools import (
    SHORT_RETENTION,
    FaultyDisk,
    await_log,
    log_bytes,
    outrun_retention,
    overwrite,
    preload,
    reconfigure,
    segments,
    status,
    write_padding,
)

SLOW_COPY = [*SHORT_RETENTION, "--copy-rate-mb", "1"]


def donors(member):
    return re.findall(r"installed the store of (\S+)", member.log())


def leave_behind(members, member):
    """Restarts the member after an outage that is longer than retention."""
    member.kill()
    outrun_retention(members)
    member.start()


def await_partial_copy(member):
    incoming = member.dir / "incoming"
    wait_until(lambda: any(incoming.rglob("*.part")), "a copy to be under way")


def fill(members, megabytes):
    members.client.shop.bulk.insert_many({"b": os.urandom(1 << 16)} for _ in range(16 * megabytes))


def test_a_copy_is_installed_in_every_phase_of_a_build(make_set):
    members = make_set(3, flags=SHORT_RETENTION)
    late, donor = members.followers()
    with Invoices(members) as invoices:

        def copy():
            installs = len(donors(late))
            leave_behind(members, late)
            await_log(late, "installed the store", installs + 1)
            late.wait_until_serving()

        copy()
        job = invoices.build(BY_FIRM, BY_TAG, BY_SERIAL, rate=1)
        for phase in ("scan", "merge", "drain"):
            job.hold(donor, phase)
            job.await_checkpoint(donor)
            copy()
            assert job.on(late)["phase"] == phase
            if phase == "merge":
                invoices.await_writes(DOCUMENTS)
        job.await_end()
        copy()
    invoices.check(BY_FIRM, BY_TAG, BY_SERIAL)


@pytest.mark.parametrize("end", ["commit", "abort"])
@pytest.mark.parametrize("begun", ["before the copy", "during the copy"])
def test_a_build_ends_during_a_copy(make_set, begun, end):
    members = make_set(3, flags=SLOW_COPY)
    fill(members, 5)
    late = members.followers()[0]
    with Invoices(members, count=1000) as invoices:
        if begun == "before the copy":
            job = invoices.build(BY_FIRM, rate=1)
        leave_behind(members, late)
        await_partial_copy(late)
        late.pause()
        if begun == "during the copy":
            job = invoices.build(BY_FIRM, rate=1)
        job.limit(0) if end == "commit" else job.control("abort")
        job.await_phase(members.leader(), "done" if end == "commit" else "aborted")
        late.resume()
        assert "Votes missing" not in underway("status", "--uri", members.uri, check=False).stdout
        late.wait_until_serving()
    invoices.check(*[BY_FIRM] * (end == "commit"))


def test_a_copying_member_does_no_work_on_the_store_that_it_will_discard(make_set):
    members = make_set(3, flags=SLOW_COPY)
    fill(members, 10)
    late = members.followers()[0]
    invoices = Invoices(members)
    job = invoices.build(BY_FIRM, rate=1)
    job.await_phase(late, "scan")
    job.await_checkpoint(late)
    leave_behind(members, late)
    job.wait(late, lambda job: "copy of another" in job.get("note", ""), "a note")
    job.await_end()
    late.wait_until_serving()
    invoices.check(BY_FIRM)


def test_a_follower_with_complete_indexes_is_the_preferred_donor(make_set):
    members = make_set(5, flags=SHORT_RETENTION)
    invoices = Invoices(members, count=2000)
    unfinished, late, *complete = members.followers()
    job = invoices.commit_without(unfinished, BY_FIRM)
    leave_behind(members, late)
    await_log(late, "installed the store")
    assert donors(late)[-1] in [member.address for member in complete]
    job.await_end()
    invoices.check(BY_FIRM)


def test_a_copy_comes_from_the_member_whose_build_is_furthest(make_set):
    members = make_set(3, flags=SHORT_RETENTION)
    copier, late = members.followers()
    invoices = Invoices(members, count=4000)
    members.wait_until_caught_up()
    late.stop()
    job = invoices.build(BY_FIRM)
    job.hold(members.leader(), "scan", share=0.4)
    job.await_checkpoint(members.leader())
    late.start()
    members.wait_until_caught_up()
    copier.stop()
    outrun_retention(members)
    members.wait_until_caught_up()
    copier.start()
    await_log(copier, "installed the store")
    assert late.address not in donors(copier)


def test_an_empty_member_copies_indexes_although_the_log_is_within_retention(make_set):
    members = make_set(3)
    invoices = Invoices(members)
    first = {member: segments(member)[0] for member in members.running()}
    write_padding(members, 96)
    job = invoices.build(BY_FIRM, rate=0)
    job.await_end()
    wait_until(lambda: not any(each.exists() for each in first.values()), "the first trim")
    empty = members.followers()[0]
    empty.kill()
    empty.wipe()
    empty.start()
    empty.wait_until_serving()
    assert donors(empty) and "by_firm" in invoices.index_names(empty)
    invoices.check(BY_FIRM)


def test_a_copy_that_outlasts_retention_resumes_and_converges(make_set):
    members = make_set(3, flags=SLOW_COPY)
    fill(members, 8)
    late = members.followers()[0]
    with Invoices(members) as invoices:
        invoices.rest = 0
        leave_behind(members, late)
        await_partial_copy(late)
        late.restart()
        wait_until(lambda: write_padding(members) or late.role(), "the copy to converge")
    invoices.check()
    assert late.log().count("copying the store of 127") == 1
    assert "resuming the copy" in late.log()
    assert len(donors(late)) == 1
    wait_until(lambda: not any(members.root.glob("*/outgoing/*")), "the checkpoint to go")


def begin_copy(members, late):
    """Returns the donor, once every member knows of the copy and so keeps its log for it."""
    late.kill()
    outrun_retention(members)
    members.wait_until_caught_up()
    late.start()

    def knows(member):
        states = {each["name"]: each["stateStr"] for each in status(member)["members"]}
        return states[late.address] == "STARTUP2"

    wait_until(lambda: all(map(knows, members.members)), "every member to know of the copy")
    await_partial_copy(late)
    return donor_of(members)


def donor_of(members):
    (donor,) = [member for member in members.members if any(member.dir.glob("outgoing/*"))]
    return donor


@pytest.mark.parametrize("fault", ["kill", "stop", "power cut", "both killed"])
def test_a_copy_outlives_restarts_of_its_donor(make_set, fault):
    members = make_set(5, flags=SLOW_COPY)
    fill(members, 8)
    invoices = Invoices(members, count=100)
    late = members.followers()[0]
    donor = begin_copy(members, late)
    late.pause()  # So that a slow restart does not use up its patience.
    donor.stop() if fault == "stop" else donor.kill()
    if fault == "power cut":
        donor.clear_mark()
    if fault == "both killed":
        late.kill()
    write_padding(members, 4)
    donor.start()
    late.resume() if late.running else late.start()
    late.wait_until_serving()
    invoices.check()
    assert late.log().count("copying the store of 127") == 1
    assert donors(late) == [donor.address]
    wait_until(lambda: not any(donor.dir.glob("outgoing/*")), "the checkpoint to go")


def test_a_donor_frees_the_checkpoint_of_a_member_that_serves_without_it(make_set):
    members = make_set(3, flags=SHORT_RETENTION)
    outrun_retention(members)
    members.wait_until_caught_up()
    member = members.followers()[0]
    member.stop()
    own = member.copy_dir()
    member.wipe()
    FaultyDisk(member).fail("full", "incoming")
    member.start()
    await_log(member, "No space left")
    member.kill()
    wait_until(lambda: any(members.root.glob("*/outgoing/*.held")), "a checkpoint")
    member.restore_dir(own)
    member.start()
    member.wait_until_serving()
    wait_until(lambda: not any(members.root.glob("*/outgoing/*")), "the checkpoint to go")
    assert not donors(member)


def test_a_long_copy_waits_for_its_donor_and_takes_the_log_from_others(make_set):
    members = make_set(5, flags=SLOW_COPY)
    fill(members, 8)
    invoices = Invoices(members, count=100)
    late = members.followers()[0]
    donor = begin_copy(members, late)
    os.utime(late.dir / "incoming" / "plan", (0, time.time() - 3600))
    donor.kill()
    outage_ends = time.monotonic() + 12  # Longer than a new copy would wait.
    others = set(members.running()) - {late}
    write_padding(members)
    newest = {member: segments(member)[-1] for member in others}

    def outrun():
        write_padding(members)
        return all(segments(member)[0] > newest[member] for member in others)

    wait_until(outrun, "the logs to be trimmed")
    time.sleep(max(0, outage_ends - time.monotonic()))
    members.start()
    invoices.check()
    assert late.log().count("copying the store of 127") == 1
    assert donors(late) == [donor.address]


def test_a_long_copy_does_not_wait_for_a_donor_that_was_removed(make_set):
    members = make_set(5, flags=SLOW_COPY)
    fill(members, 6)
    late = members.followers()[0]
    donor = begin_copy(members, late)
    os.utime(late.dir / "incoming" / "plan", (0, time.time() - 3600))
    donor.kill()
    wait_until(lambda: reconfigure(members.leader(), members.running()), "the removal")
    late.wait_until_serving()
    assert donor.address not in donors(late)


def test_damage_deep_in_the_log_is_repaired_when_it_is_read(make_set):
    members = make_set(3)
    late = members.followers()[0]
    late.kill()
    write_padding(members, 80)
    damaged = {}
    for member in members.running():
        member.stop()
        damaged[member] = segments(member)[0]
        overwrite(damaged[member], 20 << 20)
    members.start()
    members.wait_until_caught_up()
    (finder, *_) = (each for each in members.members if "the log will begin after" in each.log())
    wait_until(lambda: damaged[finder] not in segments(finder), "the damage to leave the log")
    assert not any("starting again" in member.log() for member in members.members)
    assert late.client.shop.padding.find_one() == members.client.shop.padding.find_one()


def test_a_copy_moves_on_when_its_donor_dies(make_set):
    members = make_set(5, flags=SLOW_COPY)
    fill(members, 4)
    invoices = Invoices(members, count=100)
    late = members.followers()[0]
    leave_behind(members, late)
    await_partial_copy(late)
    donor = donor_of(members)
    donor.kill()
    late.wait_until_serving()
    assert donors(late) != [donor.address]
    invoices.check()


def test_a_stalled_copy_does_not_grow_the_donors_log_without_bound(make_set):
    members = make_set(3, flags=SLOW_COPY)
    fill(members, 8)
    late = members.followers()[0]
    leave_behind(members, late)
    await_partial_copy(late)
    late.pause()
    write_padding(members, 320)
    for member in set(members.members) - {late}:
        wait_until(lambda m=member: log_bytes(m) < 280 << 20, "the log to be trimmed")
    late.resume()
    late.wait_until_serving()
    members.wait_until_caught_up()
    assert late.client.shop.bulk.count_documents({}) == 128


def test_a_follower_that_cannot_apply_keeps_its_log_within_the_retention(make_set):
    members = make_set(3, flags=SHORT_RETENTION)
    slow = members.followers()[0]
    disk = FaultyDisk(slow)
    slow.restart()
    slow.wait_until_serving()
    disk.fail("hang", "store/generation-1/0")
    try:
        write_padding(members, 320)
        assert log_bytes(slow) < 280 << 20
    finally:
        disk.heal()
    members.client.shop.notes.insert_one({})
    members.wait_until_caught_up()
    assert wait_until(slow.client.shop.notes.find_one)


@pytest.mark.parametrize("free_mb", [None, 257, 100])
def test_a_follower_takes_entries_while_it_applies_a_long_log_that_it_began_with(make_set, free_mb):
    members = make_set(3)
    slow = members.followers()[0]
    disk = FaultyDisk(slow)
    slow.restart()
    slow.wait_until_serving()

    def await_entries():
        wanted = durable_position(members.leader())
        wait_until(lambda: durable_position(slow) >= wanted, "it to take the entries")

    disk.rule.write_text("hang .sst")  # Its store can open, but not flush.
    try:
        bulk = members.client.shop.bulk
        for number in range(4 * 320):  # A replay would merge writes to a single document.
            wait_until(
                lambda n=number: bulk.replace_one(
                    {"_id": n % 128}, {"bytes": os.urandom(1 << 18)}, upsert=True
                )
            )
        await_entries()
        slow.kill()
        slow.flags += SHORT_RETENTION  # Its log is now past the limit, as after a long copy.
        if free_mb:  # Less than its log takes.
            faulty = slow.env["LD_PRELOAD"]
            preload(slow, "small_disk")
            slow.env["LD_PRELOAD"] += ":" + faulty
            slow.env |= {"DISK_DIR": str(slow.dir / "none"), "DISK_BYTES": str(free_mb << 20)}
        slow.start()
        status(slow)
        for _ in range(2):
            time.sleep(0.5)  # For it to measure its log.
            write_padding(members)
            await_entries()
    finally:
        disk.heal()


def durable_position(member):
    (own,) = (each for each in status(member)["members"] if each["name"] == member.address)
    return own["durablePosition"]


def test_a_copy_whose_log_fills_the_disk_is_dropped(make_set):
    members = make_set(3, flags=SHORT_RETENTION)
    late = members.followers()[0]
    disk = FaultyDisk(late)
    disk.fail("hang", "incoming/store")
    leave_behind(members, late)
    await_partial_copy(late)
    write_padding(members, 20)
    spool = late.dir / "incoming" / "log"
    wait_until(lambda: sum(each.stat().st_size for each in spool.glob("*.log")) > 19 << 20)
    disk.fail("full", "incoming")
    await_log(late, "its log has filled the disk")
    disk.heal()
    late.wait_until_serving()
    assert late.log().count("copying the store of 127") > 1


def test_a_copy_is_made_again_if_there_is_no_room_to_apply_its_log(make_set):
    members = make_set(3, flags=SHORT_RETENTION)
    late = members.followers()[0]
    preload(late, "small_disk")
    small_disk = late.env["LD_PRELOAD"]
    disk = FaultyDisk(late)
    late.env["LD_PRELOAD"] += f":{small_disk}"
    late.env |= {"DISK_BYTES": "0", "DISK_DIR": str(late.dir)}
    disk.fail("hang", "incoming/store")
    begin_copy(members, late)
    write_padding(members, 20)
    spool = late.dir / "incoming" / "log"
    wait_until(lambda: sum(each.stat().st_size for each in spool.glob("*.log")) > 19 << 20)
    disk.heal()
    await_log(late, "there is no room to apply its log")
    late.wait_until_serving()


def test_a_member_on_a_full_disk_drops_its_partial_copy_to_start(make_set):
    (member,) = make_set(1).members
    member.stop()
    (member.dir / "incoming" / "log").mkdir(parents=True)
    preload(member, "small_disk")
    member.env |= {"DISK_BYTES": "0", "DISK_DIR": str(member.dir)}
    member.start()
    status(member)  # It listens before it has opened its store.
    assert "is dropped, since the disk is full" in member.log()
    assert not (member.dir / "incoming").exists()


def test_a_copy_does_not_wait_for_a_dead_donor_as_long_as_its_own_outage(make_set):
    members = make_set(5, flags=SHORT_RETENTION)
    late = members.followers()[0]
    disk = FaultyDisk(late)
    disk.fail("hang", "incoming/store")
    donor = begin_copy(members, late)
    late.kill()
    donor.kill()
    disk.heal()
    for path in (late.dir / "incoming").rglob("*"):
        os.utime(path, (0, time.time() - 3600))
    late.start()
    late.wait_until_serving()
    assert "resuming the copy" in late.log()


def test_a_copy_is_made_while_no_member_is_verified(make_set):
    members = make_set(3, flags=SHORT_RETENTION)
    invoices = Invoices(members, count=500)
    wiped, late = members.followers()
    late.kill()
    outrun_retention(members)
    members.kill_all()
    wiped.wipe()
    for member in members.members:
        member.clear_mark()
    members.start()
    invoices.check()


@pytest.mark.parametrize("folder", ["install", "install/store"])
def test_a_switch_that_is_cut_short_is_finished_by_the_next_start(make_set, folder):
    members = make_set(3, flags=SHORT_RETENTION)
    invoices = Invoices(members, count=500)
    late = members.followers()[0]
    disk = FaultyDisk(late)
    disk.fail("sync", folder)
    leave_behind(members, late)
    assert late.wait_for_exit() == 1
    assert (late.dir / "install").exists()
    disk.heal()
    members.start()
    invoices.check()
    assert late.log().count("copying the store of 127") == 1


def test_a_repeated_index_create_waits_for_a_member_that_copies(make_set):
    members = make_set(3, flags=["--copy-rate-mb", "1"])
    fill(members, 4)
    create = ("index", "create", "shop.bulk", "k", "--unique", "--sparse", "--uri", members.uri)
    underway(*create)
    member = members.followers()[0]
    member.kill()
    member.wipe()
    member.start()
    await_log(member, "copying the store of")
    underway(*create)
    assert [job["phase"] for job in member.jobs(all=True)] == ["done"]
