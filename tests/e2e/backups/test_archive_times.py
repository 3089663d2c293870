"""Neither a wrong clock nor a restart of the archiver makes a restore miss a write."""

import datetime
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from archive_tools import Archive, instant, lists
from harness import BINARY, underway, wait_until
from replica_tools import preload, shift_clock


def notes(members):
    return members.client.shop.notes.distinct("_id")


def one_member_with_a_clock(make_set):
    members = make_set(1, start=False)
    shift_clock(members.members[0], 0)
    return members.start(), members.members[0]


@pytest.mark.timed
def test_a_restore_goes_by_true_times_after_the_clock_was_ahead(make_set, tmp_path):
    members, member = one_member_with_a_clock(make_set)
    with Archive(tmp_path / "archive", members.uri) as archive:
        times = []
        for number, shift in enumerate([0, 3600, 0, 0]):
            shift_clock(member, shift)
            members.client.shop.notes.insert_one({"_id": number})
            times.append(instant())
            members.client.shop.other.insert_one({})
        members.client.shop.notes.drop()
        last = ["restore", archive.path, "--dir", tmp_path / "last", "--at", instant()]
        wait_until(lambda: underway(*last, check=False).returncode == 0, "the archive to get there")
    assert "cannot tell when" in archive.refusal(times[1])
    for number in (0, 2, 3):
        assert notes(archive.restore(make_set, times[number])) == list(range(number + 1))


@pytest.mark.timed
def test_a_time_that_the_clock_showed_twice_is_refused_and_no_other(make_set, tmp_path):
    members, member = one_member_with_a_clock(make_set)
    shop = members.client.shop
    with Archive(tmp_path / "archive", members.uri) as archive:
        shop.notes.insert_one({"_id": 0})
        once = instant()
        shop.notes.insert_one({"_id": 1})
        shift_clock(member, -86400)
        shop.notes.insert_one({"_id": 2})
        shift_clock(member, 0)
        shop.notes.insert_one({"_id": 3})
        time.sleep(4)
        twice = instant()
        shop.notes.insert_one({"_id": 4})
        shift_clock(member, -4)
        shop.notes.insert_one({"_id": 5})
        after = archive.reach()
    assert "cannot tell when" in archive.refusal(twice)
    assert notes(archive.restore(make_set, once)) == [0]
    assert notes(archive.restore(make_set, after)) == list(range(6))


@pytest.mark.timed
def test_an_outage_is_not_taken_for_a_jump_that_a_setback_undid(make_set, tmp_path):
    members, member = one_member_with_a_clock(make_set)
    with Archive(tmp_path / "archive", members.uri) as archive:
        member.stop()
        time.sleep(5)
        began, during = time.time(), instant()
        members.start().client.shop.notes.insert_one({})
        shift_clock(member, round(began - time.time()) - 3)
        members.client.shop.notes.insert_one({})
        archive.reach()
    assert "cannot tell when" in archive.refusal(during)


@pytest.mark.timed
def test_a_freeze_is_not_taken_for_a_jump_that_a_setback_undid(make_set, tmp_path):
    members, member = one_member_with_a_clock(make_set)
    with Archive(tmp_path / "archive", members.uri) as archive:
        member.pause()
        time.sleep(6)
        during = instant()
        member.resume()
        members.client.shop.notes.insert_one({})
        after = instant()
        members.client.shop.other.insert_one({})
        archive.reach()
        assert notes(archive.restore(make_set, during)) == []
        assert len(notes(archive.restore(make_set, after))) == 1
        shift_clock(member, -7)
        members.client.shop.notes.insert_one({})
        archive.reach()
    assert "cannot tell when" in archive.refusal(during)


@pytest.mark.timed
def test_nor_is_a_freeze_that_the_steady_clock_partly_missed(make_set, tmp_path):
    """KB1480"""
    members, member = one_member_with_a_clock(make_set)
    with Archive(tmp_path / "archive", members.uri) as archive:
        members.client.shop.other.insert_one({})
        member.pause()
        time.sleep(3.4)  # A pause of 4 s would show in the log.
        during = instant()
        shift_clock(member, 2)
        member.resume()
        members.client.shop.notes.insert_one({})
        archive.reach()
        shift_clock(member, -3.5)
        members.client.shop.other.insert_one({})
        end = shifted(2)
        wait_until(lambda: archive.reach() > end, "the stamps to move again")
    assert "cannot tell when" in archive.refusal(during)


def shifted(seconds, at=None):
    later = datetime.datetime.fromisoformat(at or instant()) + datetime.timedelta(seconds=seconds)
    return later.isoformat(timespec="milliseconds").replace("+00:00", "Z")


def show_a_false_time(members, archive, ahead):
    """The clock is ahead for one write. Returns a time that it shows meanwhile."""
    shift_clock(members.members[0], ahead)
    members.client.shop.other.insert_one({})
    shown = shifted(ahead)
    members.client.shop.other.insert_one({})
    wait_until(lambda: archive.status()["latest"] >= shown, "the false time to be saved")
    return shown


@pytest.mark.timed
def test_a_jump_that_the_archiver_reads_only_after_an_outage_is_in_doubt(make_set, tmp_path):
    """KB1521"""
    members, member = one_member_with_a_clock(make_set)
    with Archive(tmp_path / "archive", members.uri) as archive:
        archive.process.send_signal(signal.SIGSTOP)
        shift_clock(member, 7)
        members.client.shop.notes.insert_one({"_id": 1})
        member.stop()
        shift_clock(member, 0)
        during = instant()
        time.sleep(8)
        members.start()
        archive.process.send_signal(signal.SIGCONT)
        archive.reach()
    assert "cannot tell when" in archive.refusal(during)


@pytest.mark.parametrize("command", ["status", "verify"])
def test_a_time_is_listed_only_if_it_is_restored(make_set, tmp_path, command):
    """KB1785"""
    members, member = one_member_with_a_clock(make_set)
    with Archive(tmp_path / "archive", members.uri) as archive:
        shown = show_a_false_time(members, archive, 4)
        shift_clock(member, 0)
        members.client.shop.other.insert_one({})
        wait_until(lambda: shown < archive.reach(), "that time again")
    status = archive.status(command)
    times = {shown, status["earliest"], status["latest"]}
    for doubt in status["doubts"]:
        times |= {shifted(-0.001, doubt["from"]), *doubt.values(), shifted(0.001, doubt["to"])}
    for number, at in enumerate(sorted(times)):
        target = tmp_path / f"restored{number}"
        result = underway("restore", archive.path, "--dir", target, "--at", at, check=False)
        assert lists(status, at) == (result.returncode == 0), (at, status, result.stderr)


def test_a_time_that_only_a_fast_clock_has_shown_is_out_of_range(make_set, tmp_path):
    members, member = one_member_with_a_clock(make_set)
    with Archive(tmp_path / "archive", members.uri) as archive:
        shown = show_a_false_time(members, archive, 3600)
        shift_clock(member, 0)
        members.client.shop.notes.insert_one({})
        wait_until(lambda: archive.status()["latest"] <= instant(), "the right time")
    assert "out of range" in archive.refusal(shown)


@pytest.mark.timed
@pytest.mark.parametrize("stopped", ["after the setback", "for the setback"])
def test_a_time_in_an_outage_is_not_where_a_fast_clock_showed_it(make_set, tmp_path, stopped):
    members, member = one_member_with_a_clock(make_set)
    with Archive(tmp_path / "archive", members.uri) as archive:
        shown = show_a_false_time(members, archive, 8)
        time.sleep(4 if stopped == "for the setback" else 0)
        if stopped == "after the setback":
            shift_clock(member, 0)
        members.client.shop.notes.insert_one({})
        member.stop()
        shift_clock(member, 0)
        wait_until(lambda: instant() > shown, "that time")
        members.start().client.shop.other.insert_one({})
        wait_until(lambda: archive.status()["latest"] > shifted(-3), "the archive")
        end = shifted(5)
        wait_until(lambda: archive.reach() > end, "the stamps to move again")
    assert "cannot tell when" in archive.refusal(shown)


@pytest.mark.timed
@pytest.mark.parametrize("size", [1, 3])
def test_clocks_that_are_put_right_in_a_long_outage_leave_only_their_error_in_doubt(
    make_set, tmp_path, size
):
    """KB1521"""
    members = make_set(size, start=False)
    for member in members.members:
        shift_clock(member, 4)
    with Archive(tmp_path / "archive", members.start().uri) as archive:
        members.client.shop.notes.insert_one({"_id": 1})
        written = shifted(4)
        wait_until(lambda: archive.status()["latest"] > written, "the archive")
        members.kill_all()
        during, later = archive.status()["latest"], shifted(5)
        for member in members.members:
            shift_clock(member, 0)
        wait_until(lambda: instant() > later, "the clocks' error to pass")
        members.start().client.shop.notes.insert_one({"_id": 2})
        archive.reach()
    assert "cannot tell when" in archive.refusal(during)
    assert notes(archive.restore(make_set, later)) == [1]


@pytest.mark.timed
def test_a_setback_as_long_as_its_pause_is_not_hidden_by_the_last_write_before(make_set, tmp_path):
    """KB1727"""
    members = make_set(1, start=False)
    [member] = members.members
    preload(member, "slow_majority")
    slow_syncs = member.env["LD_PRELOAD"]
    shift_clock(member, 6)
    member.env |= {
        "FAULTS": str(tmp_path),
        "LD_PRELOAD": f"{slow_syncs} {member.env['LD_PRELOAD']}",
    }
    shop = members.start().client.shop
    with Archive(tmp_path / "archive", members.uri) as archive, ThreadPoolExecutor() as pool:
        shop.notes.insert_one({})
        ready = shifted(7)
        wait_until(lambda: archive.status()["latest"] > ready, "the archive")
        archive.process.send_signal(signal.SIGSTOP)
        try:
            during = shifted(5.5)  # The fast clock has shown it, and it comes in the pause.
            shop.notes.insert_one({})
            (tmp_path / "slow").touch()  # What follows the pause then comes in a later batch.
            pool.submit(shop.other.insert_one, {})
            time.sleep(0.1)
            member.pause()
            shift_clock(member, 0)
            time.sleep(6)
            member.resume()
        finally:
            archive.process.send_signal(signal.SIGCONT)
        shop.other.insert_one({})
        (tmp_path / "slow").unlink()
        end = shifted(2)
        wait_until(lambda: archive.reach() > end, "the stamps to move again")
    assert "cannot tell when" in archive.refusal(during)


@pytest.mark.timed
def test_an_outage_of_clocks_that_stay_ahead_leaves_no_doubt(make_set, tmp_path):
    members, member = one_member_with_a_clock(make_set)
    shift_clock(member, 3600)
    with Archive(tmp_path / "archive", members.uri) as archive:
        before = shifted(3600)
        members.client.shop.notes.insert_one({"_id": 1})
        members.kill_all()
        members.start().client.shop.notes.insert_one({"_id": 2})
        after = shifted(3600)
        wait_until(lambda: archive.status()["latest"] > after, "the archive")
    assert not archive.files("doubts")
    assert notes(archive.restore(make_set, before)) == []


@pytest.mark.timed
def test_a_second_fast_spell_does_not_vouch_for_the_first(make_set, tmp_path):
    members, member = one_member_with_a_clock(make_set)
    with Archive(tmp_path / "archive", members.uri) as archive:
        shown = show_a_false_time(members, archive, 8)
        shift_clock(member, 0)
        last_false = shifted(8)  # A later time in the archive is from after the restart.
        members.client.shop.notes.insert_one({})
        shift_clock(member, 3600)
        members.client.shop.notes.insert_one({})
        member.stop()
        shift_clock(member, 0)
        wait_until(lambda: instant() > shown, "that time")
        members.start().client.shop.other.insert_one({})
        wait_until(lambda: last_false < archive.status()["latest"] <= instant(), "the archive")
    assert "cannot tell when" in archive.refusal(shown)


def test_an_archive_claims_no_time_that_has_not_come(make_set, tmp_path):
    members, member = one_member_with_a_clock(make_set)
    with Archive(tmp_path / "archive", members.uri) as archive:
        shift_clock(member, 3600)
        members.client.shop.notes.insert_one({})
        wait_until(lambda: archive.status()["latest"] > instant(), "the wrong time")
        shift_clock(member, 0)
        wait_until(lambda: archive.status()["latest"] <= instant(), "the right time")
        at = archive.reach()
    assert archive.status()["latest"] <= instant()
    assert len(notes(archive.restore(make_set, at))) == 1

    def age():
        return members.client.admin.command("listJobs").get("archiveAgeSeconds")

    wait_until(lambda: age() != 0, "an age that rises, or none")


@pytest.mark.parametrize("away", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "paused"])
def test_an_outage_that_ended_on_a_far_slower_clock_is_in_doubt(make_set, tmp_path, away):
    """KB1703 and KB1730"""
    members, member = one_member_with_a_clock(make_set)
    with Archive(tmp_path / "archive", members.uri) as archive:
        archive.process.send_signal(away)
        try:
            member.stop()
            during = instant()
            shift_clock(member, -3600)
            members.start().client.shop.notes.insert_one({"_id": "after the outage"})
            shift_clock(member, 0)
            members.client.shop.other.insert_one({})
            after = instant()
        finally:
            archive.process.send_signal(signal.SIGCONT)
        if away == signal.SIGKILL:
            archive.process.wait()
            archive.start()
        archive.reach()
    assert "cannot tell when" in archive.refusal(during)
    assert notes(archive.restore(make_set, after)) == ["after the outage"]


def one_old_member_with_a_clock(make_set, release_0_6_0):
    members = make_set(1, start=False)
    [member] = members.members
    member.binary = release_0_6_0
    shift_clock(member, 0)
    wait_until(lambda: members.start().client.shop.c.watch().close() is None, "set version 7")
    return members, member


@pytest.mark.timed
def test_a_jump_of_0_6_0_that_is_read_only_after_an_outage_is_in_doubt(
    make_set, tmp_path, release_0_6_0
):
    """The archiver sees the same as in KB1731, where no clock is wrong."""
    members, member = one_old_member_with_a_clock(make_set, release_0_6_0)
    with Archive(tmp_path / "archive", members.uri) as archive:
        archive.process.send_signal(signal.SIGSTOP)
        try:
            shift_clock(member, 8)
            members.client.shop.notes.insert_one({"_id": 1})
            during = shifted(6)
            member.stop()
            shift_clock(member, 0)
            time.sleep(9)
            members.start().client.shop.other.insert_one({})
        finally:
            archive.process.send_signal(signal.SIGCONT)
        archive.reach()
    assert "cannot tell when" in archive.refusal(during)


def test_a_setback_under_0_6_0_is_still_refused_after_the_upgrade(
    make_set, tmp_path, release_0_6_0
):
    members = make_set(1, start=False)
    [member] = members.members
    member.binary = release_0_6_0
    shift_clock(member, 0)

    def fill_slices():
        for _ in range(4):
            count = len(archive.files("slices"))
            wait_until(lambda: members.client.shop.notes.insert_one({}))
            wait_until(lambda count=count: len(archive.files("slices")) > count, "a slice")

    with Archive(tmp_path / "archive", members.start().uri) as archive:
        shift_clock(member, 3600)
        members.client.shop.notes.insert_one({})
        archive.reach()
        shift_clock(member, 0)
        fill_slices()
        during = instant()
        member.stop()
        member.binary = BINARY
        members.start()
        fill_slices()
    assert "cannot tell when" in archive.refusal(during)


def test_an_archiver_fetches_the_log_that_it_lacks_before_its_newest_base(make_set, tmp_path):
    members = make_set(1)
    with Archive(tmp_path / "archive", members.uri, "--base-hours", str(1 / 3600)) as archive:
        saved = archive.files("slices")
        members.client.shop.notes.insert_one({"_id": 0})
        between = archive.reach()
        bases = len(archive.files("bases"))
        wait_until(lambda: len(archive.files("bases")) > bases + 1, "a later base")
        archive.kill()
        for path in set(archive.files("slices")) - set(saved):  # As if it had been that far behind.
            path.unlink()
        archive.start()
        archive.reach()
    assert notes(archive.restore(make_set, between)) == [0]


@pytest.mark.timed
def test_a_restore_into_an_outage_that_hides_a_setback_is_right_or_fails(make_set, tmp_path):
    members, member = one_member_with_a_clock(make_set)
    with Archive(tmp_path / "archive", members.uri) as archive:
        shift_clock(member, 10)
        members.client.shop.notes.insert_one({"_id": 1})
        member.stop()
        shift_clock(member, 0)
        during = instant()
        time.sleep(11)
        members.start()
        archive.reach()
    restored = make_set(1, start=False, name="restored")
    target = restored.members[0].dir
    result = underway("restore", archive.path, "--dir", target, "--at", during, check=False)
    assert result.returncode == 1 or notes(restored.start()) == [1]


def write_for(members, seconds):
    until = time.monotonic() + seconds
    while time.monotonic() < until:
        members.client.shop.notes.insert_one({})
        time.sleep(0.05)


@pytest.mark.timed
@pytest.mark.parametrize(("size", "error"), [(2, "could not tell"), (3, "cannot tell when")])
def test_slow_clocks_are_found_in_a_log_that_was_fetched_later(make_set, tmp_path, size, error):
    """One of two makes stamps late. Two of three make a setback, which late stamps precede."""
    members = make_set(size, start=False)
    for member in members.members:
        shift_clock(member, 0)
    with Archive(tmp_path / "archive", members.start().uri) as archive:
        write_for(members, 1)
        archive.kill()
        write_for(members, 1)
        slow = [members.followers()[0], members.leader()][: size - 1]
        for member in slow:
            shift_clock(member, -3600)
        write_for(members, 5)
        during = instant()
        members.client.shop.notes.insert_one({"_id": "in the spell"})
        write_for(members, 2)
        for member in slow:
            shift_clock(member, 0)
        write_for(members, 3)
        archive.start()
        archive.reach()
    assert error in archive.refusal(during)
    status = archive.status()
    assert not lists(status, during)
    assert status["doubts"] == archive.status("verify")["doubts"]
    [start] = [
        doubt["from"] for doubt in status["doubts"] if doubt["from"] <= during <= doubt["to"]
    ]
    if size == 3 and start == status["earliest"]:
        return  # The leap came after late stamps, so it may have been an outage over all times.
    last = datetime.datetime.fromisoformat(start) - datetime.timedelta(milliseconds=1)
    restored = archive.restore(make_set, last.isoformat(timespec="milliseconds"))
    assert "in the spell" not in notes(restored)


def slices_after_a_pause(make_set, tmp_path):
    """An archive, a time before a pause, the slice whose time stands in that, and the next."""
    members = make_set(1)
    [member] = members.members
    with Archive(tmp_path / "archive", members.uri) as archive:
        members.client.shop.notes.insert_one({"_id": 1})
        before = archive.reach()
        archive.reach()
        member.pause()
        time.sleep(5)
        member.resume()
        archive.reach()
        archive.reach()
    files = archive.files("slices")
    times = [int(file.name.split("-")[0], 16) for file in files]
    after = max(i for i in range(1, len(files)) if times[i] - times[i - 1] >= 5000)
    standing = [files[i] for i in range(after) if times[i] == times[after - 1]]
    last = max(standing, key=lambda file: int(file.name.split("-")[2], 16))
    return archive, before, last, files[after]


def damage(file):
    file.chmod(0o600)
    file.write_bytes(file.read_bytes()[:-5] + b"xxxxx")


@pytest.mark.timed
def test_a_damaged_slice_after_a_pause_costs_no_earlier_time(make_set, tmp_path):
    """KB1820"""
    archive, before, _, after = slices_after_a_pause(make_set, tmp_path)
    damage(after)
    assert lists(archive.status("verify"), before)
    assert notes(archive.restore(make_set, before)) == [1]
