"""An archive restores a set to any instant, or says that it cannot."""

import contextlib
import itertools
import json
import os
import random
import time

import pytest
from archive_tools import Archive, instant
from hammer import Hammer
from harness import TIMEOUT, underway, wait_until
from job_tools import BY_FIRM, BY_SERIAL, Invoices
from locked_set import make_locked_set, root_uri
from replica_tools import SHORT_RETENTION, outrun_retention, preload

EACH_SECOND = ["--base-hours", str(1 / 3600)]


def note(members, name):
    wait_until(lambda: members.client.shop.notes.replace_one({"_id": name}, {}, upsert=True))


def notes(members):
    return members.client.shop.notes.distinct("_id")


def test_a_restore_has_what_was_acknowledged_before_and_nothing_begun_after(make_set, tmp_path):
    members, numbers, spans = make_set(3), itertools.count(), {}
    db = members.client.shop
    for name in ("debits", "credits"):
        db.create_collection(name)

    def transfer():
        number, began = next(numbers), instant()

        def both(session):
            db.debits.insert_one({"_id": number}, session=session)
            db.credits.insert_one({"_id": number}, session=session)

        with members.client.start_session() as session:
            session.with_transaction(both)
        spans[number] = (began, instant())

    def kill(member):
        member.kill()
        members.leader()
        members.start()

    def restart_archiver():
        archive.kill()
        archive.start()

    with Hammer(transfer), Archive(tmp_path / "archive", members.uri) as archive:
        times = [archive.status()["earliest"]]
        for fault in (
            lambda: kill(members.leader()),
            restart_archiver,
            lambda: [kill(each) for each in members.followers()],
        ):
            fault()
            times.append(archive.reach())
    times += [
        archive.status()["latest"],
        random.choice([end for _, end in spans.values() if times[0] <= end <= times[-1]]),
    ]
    assert archive.status("verify")["ok"]
    for at in times:
        restored = archive.restore(make_set, at)
        found = set(restored.client.shop.debits.distinct("_id"))
        assert found == set(restored.client.shop.credits.distinct("_id")), at
        assert {n for n, (_, end) in spans.items() if end <= at} <= found, at
        assert found <= {n for n, (began, _) in spans.items() if began < at}, at
        restored.kill_all()


def test_a_restore_inside_a_build_or_a_migration_finishes_it(make_set, tmp_path):
    members = make_set(1)
    invoices, moments = Invoices(members), []
    with Archive(tmp_path / "archive", members.uri) as archive:
        for begin in (
            lambda: invoices.build(BY_FIRM, BY_SERIAL, rate=1),
            lambda: invoices.migrate(2, rate=1),
        ):
            job = begin()
            invoices.write_batch()
            moments.append((instant(), dict(invoices.model), job))
            job.limit(0)
            job.await_end()
            invoices.write_batch()
        moments.append((archive.reach(), invoices.model, None))
    for (at, invoices.model, job), version in zip(moments, (1, 2, 2), strict=True):
        invoices.set = archive.restore(make_set, at, size=1 if job else 3)
        if job:
            job.set = invoices.set
            job.limit(0)
        for member in invoices.set.members:
            wait_until(lambda m=member, v=version: invoices.format_on(m) == v)
        invoices.check(BY_FIRM, BY_SERIAL)


def test_entries_larger_than_a_reply_are_archived(make_set, tmp_path):
    members = make_set(1)
    documents = [{"_id": n, "scan": os.urandom(12 << 20)} for n in range(2)]
    with Archive(tmp_path / "archive", members.uri) as archive:
        members.client.shop.scans.insert_many(documents)
        members.client.shop.scans.update_many({}, {"$rename": {"scan": "image"}})
        at = archive.reach()
    restored = archive.restore(make_set, at).client.shop.scans
    assert [d["image"] for d in restored.find()] == [d["scan"] for d in documents]


@contextlib.contextmanager
def harmed(path, harm):
    whole = path.read_bytes()
    if harm == "missing":
        path.unlink()
    else:
        path.write_bytes(whole[:-1] + (b"" if harm == "cut" else bytes([whole[-1] ^ 1])))
    yield
    path.write_bytes(whole)


@pytest.mark.parametrize("harm", ["missing", "cut", "flipped"])
def test_a_restore_fails_if_any_file_that_it_needs_is_harmed(make_set, tmp_path, harm):
    members = make_set(1)
    note(members, 0)
    with Archive(tmp_path / "archive", members.uri) as archive:
        note(members, 1)
        archive.reach()
    latest = archive.status()["latest"]
    for path in archive.files():
        if path.stat().st_size > 0:
            with harmed(path, harm):
                archive.refusal(latest)
                verdict = archive.status("verify")
                # Without its last slice, it is a whole archive that ends earlier.
                assert not verdict["ok"] or (harm == "missing" and verdict["latest"] < latest)
    assert "out of range" in archive.refusal(instant())
    assert "out of range" in archive.refusal("2001-01-01T00:00:00Z")
    assert "with a zone" in archive.refusal(latest[:-1])
    assert notes(archive.restore(make_set, latest)) == [0, 1]


def assert_gap(archive, make_set, moments):
    """`moments` has the notes before and after the gap, and none for a time within it."""
    [gap] = archive.status()["gaps"]
    assert "has a gap" in archive.log()
    assert not archive.status("verify")["ok"]
    for at, expected in moments.items():
        if expected is None:
            assert gap["from"] <= at <= gap["to"]
            assert "out of range" in archive.refusal(at)
        else:
            assert notes(archive.restore(make_set, at)) == expected


def test_an_archiver_that_the_log_has_outrun_says_so_and_takes_a_base(make_set, tmp_path):
    members, moments = make_set(1, SHORT_RETENTION), {}
    with Archive(tmp_path / "archive", members.uri) as archive:
        note(members, 1)
        moments[archive.reach()] = [1]
    note(members, 2)
    moments[instant()] = None
    outrun_retention(members)
    with archive:
        note(members, 3)
        moments[archive.reach()] = [1, 2, 3]
    assert_gap(archive, make_set, moments)


def test_what_a_force_has_undone_is_restored_only_to_its_own_time(make_set, tmp_path):
    members, moments = make_set(3), {}
    survivor = members.followers()[0]
    with Archive(tmp_path / "archive", members.uri) as archive:
        note(members, 1)
        members.wait_until_caught_up()
        survivor.stop()
        note(members, 2)
        moments[archive.reach()] = [1, 2]
        members.kill_all()
        moments[instant()] = None
        survivor.start()
        underway("member", "force", survivor.address, "--accept-data-loss", "--uri", members.uri)
        archive.reach()
        note(members, 3)
        moments[archive.reach()] = [1, 3]
    assert_gap(archive, make_set, moments)


def test_bases_share_their_files_and_an_older_one_stands_in(make_set, tmp_path):
    members = make_set(1)
    members.client.shop.scans.insert_many({"scan": os.urandom(1 << 16)} for _ in range(64))
    with Archive(tmp_path / "archive", members.uri, *EACH_SECOND) as archive:
        wait_until(lambda: archive.status()["bases"] >= 3)
        note(members, 1)
        at = archive.reach()
    large = [path for path in archive.files("files") if path.stat().st_size > 4 << 20]
    assert 0 < len(large) < archive.status()["bases"]
    first_base = archive.files("bases")[0].stat().st_mtime_ns
    for path in archive.files("files"):
        if path.stat().st_mtime_ns > first_base:
            path.unlink()
    assert notes(archive.restore(make_set, at)) == [1]


@pytest.mark.parametrize("damaged", [False, True])
def test_pruning_leaves_the_newest_base_and_its_log(make_set, tmp_path, damaged):
    members = make_set(1)
    with Archive(tmp_path / "archive", members.uri) as archive:
        old = archive.reach()
    first = {*archive.files("bases"), *archive.files("slices")}
    first_files = set(archive.files("files"))
    if damaged:
        min(archive.files("bases")).write_text("damaged")
    archive.flags = [*EACH_SECOND, "--keep-hours", "0"]
    with archive:
        note(members, 1)
        wait_until(lambda: not any(path.exists() for path in first), "a pruning")
        wait_until(lambda: not all(path.exists() for path in first_files), "files to go")
        archive.reach()
    assert "out of range" in archive.refusal(old)
    assert archive.status("verify")["ok"]
    assert notes(archive.restore(make_set, archive.status()["latest"])) == [1]


def test_an_archive_takes_one_archiver_and_one_set(make_set, tmp_path):
    members, other = make_set(1), make_set(1)

    def refusal(path, uri):
        result = underway("archive", "run", path, "--uri", uri, check=False)
        assert result.returncode == 1
        return result.stderr

    archive = Archive(tmp_path / "archive", members.uri)
    assert not archive.status()["ok"]
    with archive:
        assert "in use" in refusal(archive.path, members.uri)
    files = archive.files()
    assert "another set" in refusal(archive.path, other.uri)
    assert archive.files() == files
    assert "neither empty nor an archive" in refusal(tmp_path, members.uri)


def test_its_role_is_enough_and_the_set_shows_its_age(make_set, tmp_path):
    members = make_locked_set(make_set, tmp_path, 1)
    members.client.admin.command("createUser", "saver", pwd="correct-horse", roles=["archive"])

    def age(uri):
        return json.loads(underway("status", "--json", "--uri", uri).stdout).get(
            "archiveAgeSeconds"
        )

    uri = root_uri(members)
    assert age(uri) is None
    with Archive(tmp_path / "archive", uri.replace("root:", "saver:")) as archive:
        wait_until(lambda: age(uri) is not None)
        at = archive.reach()
    assert "correct-horse" not in archive.log()
    assert all(path.stat().st_mode & 0o077 == 0 for path in archive.files())
    before = age(uri)
    members.kill_all()
    members.start()
    wait_until(lambda: age(uri) > before)
    assert "The archive is" in underway("status", "--uri", uri).stdout
    underway("archive", "forget", "--uri", uri)
    assert age(uri) is None
    assert age(archive.restore(make_set, at).uri) is None


def test_a_time_that_the_set_could_not_tell_is_refused(make_set, tmp_path):
    """Of two members, the slower clock holds the stamps back, so later writes look earlier."""
    members, shift = make_set(2, start=False), tmp_path / "shift"

    def set_clock(seconds):
        shift.with_suffix(".new").symlink_to(str(seconds))
        shift.with_suffix(".new").replace(shift)

    def write_time():
        return members.client.shop.command("insert", "other", documents=[{}])["operationTime"]

    set_clock(0)
    preload(members.members[0], "fast_clock")
    members.members[0].env["CLOCK_SHIFT"] = str(shift)
    with Archive(tmp_path / "archive", members.start().uri) as archive:
        set_clock(-600)
        wait_until(lambda: write_time().time < time.time() - 3, "the cluster time to stand still")
        during = instant()
        note(members, "later")
        set_clock(0)
        archive.reach()
        after = archive.reach()
    assert "could not tell the time" in archive.refusal(during)
    assert notes(archive.restore(make_set, after)) == ["later"]


@pytest.mark.parametrize("lost", ["whole", "replaced", "bases"])
def test_an_archiver_whose_directory_is_lost_exits_and_can_begin_again(make_set, tmp_path, lost):
    members = make_set(1)
    note(members, 1)
    archive = Archive(tmp_path / "archive", members.uri)
    archive.start()
    try:
        archive.reach()
        (archive.path / "bases" if lost == "bases" else archive.path).rename(tmp_path / "lost")
        if lost == "replaced":  # The archiver has no lock on this one.
            for name in ("bases", "files", "slices", ".partial"):
                (archive.path / name).mkdir(parents=True, exist_ok=True)
        assert archive.process.wait(TIMEOUT) == 1
    finally:
        archive.process.kill()
    assert "has been removed or replaced" in archive.log()
    with archive:
        at = archive.reach()
    assert notes(archive.restore(make_set, at)) == [1]
