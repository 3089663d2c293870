"""A member starts with a `store/` or a `log/` that is not the one that the other belongs to."""

import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import underway, wait_until
from replica_tools import (
    SHORT_RETENTION,
    FaultyDisk,
    await_note,
    outrun_retention,
    reconfigure,
    status,
)


def notes(members):
    return wait_until(lambda: members.new_client().shop.notes.distinct("_id"))


def add_note(client, name):
    wait_until(lambda: client.shop.notes.replace_one({"_id": name}, {}, upsert=True))


@pytest.mark.parametrize("size", [1, 3])
def test_members_that_start_without_their_stores_lose_nothing(make_set, size):
    members = make_set(size, flags=SHORT_RETENTION, start=False)
    volumes = {member: members.root / f"volume{member.index}" for member in members.members}
    for member, volume in volumes.items():
        volume.mkdir()
        member.dir.mkdir(exist_ok=True)
        (member.dir / "store").symlink_to(volume)
    outrun_retention(members.start())
    add_note(members.client, "only in the logs")
    members.kill_all()
    for member, volume in volumes.items():
        member.clear_mark()
        (member.dir / "store").unlink()
        if member.index == 1:  # A blank disk in its place, and not the bare mount point.
            volume.with_suffix(".blank").mkdir()
            (member.dir / "store").symlink_to(volume.with_suffix(".blank"))

    for _ in range(2):  # The second start finds the store and the log that the first has made.
        for member in members.members:
            member.start()
        for member in members.members:
            await_note(member, "an operator")
        members.kill_all()

    for member, volume in volumes.items():
        (member.dir / "store").rename(volume.with_suffix(".hidden"))
        (member.dir / "store").symlink_to(volume)
    assert notes(members.start()) == ["only in the logs"]
    for member in members.members:
        assert not (member.dir / "log" / "kept").exists()
        wait_until(lambda m=member: not (m.dir / "damaged").exists(), "what was set aside to go")


def assert_waits_for_an_operator(member):
    member.start()
    wait_until(lambda: member.role() or "an operator" in status(member).get("note", ""))
    assert member.role() is None


def swap(one, other):
    between = one.with_name("between")
    one.rename(between)
    other.rename(one)
    between.rename(other)


def test_a_store_from_before_a_restore_is_replaced_by_a_copy(make_set, tmp_path):
    members = make_set(3)
    member = members.members[2]
    add_note(members.client, 0)
    underway("backup", tmp_path / "saved", "--uri", members.uri)
    add_note(members.client, "undone")
    members.wait_until_caught_up()
    member.stop()
    snapshot = shutil.copytree(member.dir / "store", members.root / "snapshot")
    members.kill_all()
    for each in members.members:
        each.wipe()
    underway("restore", tmp_path / "saved", "--dir", members.members[0].dir)
    client = members.start().renew_client()
    for number in range(1, 50):
        add_note(client, number)
    members.wait_until_caught_up()
    member.stop()
    swap(member.dir / "store", snapshot)
    members.start().wait_until_caught_up()
    assert wait_until(lambda: member.client.shop.notes.distinct("_id")) == list(range(50))
    assert (member.dir / "damaged" / "left-out.no-log").exists()


def test_stores_that_are_attached_the_wrong_way_round_can_be_swapped_back(make_set):
    sets = [make_set(1), make_set(1)]
    members = [each.members[0] for each in sets]
    names = [list(range(5)), list(range(10, 30))]
    for each, its_names in zip(sets, names, strict=True):
        for name in its_names[:-1]:
            add_note(each.client, name)
        each.members[0].stop()
        add_note(each.start().client, its_names[-1])
        each.kill_all()
    stores = [member.dir / "store" for member in members]
    swap(*stores)
    for member in members:
        assert_waits_for_an_operator(member)
        member.stop()
    swap(*stores)
    assert [notes(each.start()) for each in sets] == names


def test_a_log_from_before_a_force_is_not_replayed_onto_the_forced_store(make_set):
    members = make_set(1)
    (member,) = members.members
    add_note(members.client, "early")
    member.stop()
    members.start()
    for number in range(20):
        add_note(members.client, number)
    member.kill()
    (member.dir / "log").rename(members.root / "unmounted")
    assert_waits_for_an_operator(member)
    wait_until(lambda: reconfigure(member, [member], force=True), "the force")
    add_note(member.new_client(), "forced")
    member.stop()
    swap(member.dir / "log", members.root / "unmounted")
    member.clear_mark()
    assert_waits_for_an_operator(member)
    member.stop()
    swap(member.dir / "log", members.root / "unmounted")
    assert notes(members.start()) == ["early", "forced"]


def test_a_backup_whose_disk_comes_late_is_not_taken_for_another_sets_store(make_set, tmp_path):
    old, new = make_set(1), make_set(1, start=False)
    add_note(old.client, "saved")
    underway("backup", tmp_path / "saved", "--uri", old.uri)
    (member,) = new.members
    store, volume = member.dir / "store", new.root / "volume"
    volume.mkdir()
    member.dir.mkdir(exist_ok=True)
    store.symlink_to(volume)
    underway("restore", tmp_path / "saved", "--dir", member.dir)
    store.unlink()
    new.start()
    for number in range(20):
        add_note(new.client, number)
    member.stop()
    shutil.rmtree(store)
    store.symlink_to(volume)
    assert_waits_for_an_operator(member)


def test_the_log_of_a_set_that_was_forced_does_not_stop_another(make_set):
    other, members = make_set(1), make_set(3)
    (stranger,) = other.members
    add_note(other.client, "other")
    stranger.stop()
    shutil.rmtree(stranger.dir / "log")
    assert_waits_for_an_operator(stranger)
    wait_until(lambda: reconfigure(stranger, [stranger], force=True), "the force")
    stranger.stop()

    add_note(members.client, "before")
    members.wait_until_caught_up()
    member = members.followers()[0]
    member.stop()
    swap(member.dir / "log", stranger.dir / "log")
    member.start()
    assert status(member)["term"] < 1 << 32
    member.wait_until_serving()
    add_note(members.client, "later")
    assert notes(members) == ["before", "later"]
    wait_until(lambda: "stays until you remove it" in member.log(), "it to tidy up")
    assert (member.dir / "damaged" / "log.other-set").exists()


@pytest.mark.parametrize("has_log", [True, False])
def test_a_force_does_not_prefer_another_sets_store(make_set, has_log):
    other, members = make_set(1), make_set(3)
    add_note(members.client, "kept")
    members.wait_until_caught_up()
    for number in range(100):
        add_note(other.client, number)
    good, wrong, _ = members.members
    for member in other.members + members.members:
        member.stop()
    swap(wrong.dir / "store", other.members[0].dir / "store")
    if not has_log:
        shutil.rmtree(good.dir / "log")
    for member in (good, wrong):
        member.start()
    for member in (good, wrong):
        wait_until(lambda m=member: sum(each["health"] for each in status(m)["members"]) == 2)
        reply = reconfigure(member, [good, wrong], force=True, check=False)
        assert f"the store of {wrong.address} is of another set" in reply.get("errmsg", "")
    wrong.kill()
    wait_until(lambda: reconfigure(good, [good], force=True), "the force")
    assert wait_until(lambda: good.client.shop.notes.distinct("_id")) == ["kept"]


def start_together(survivors):
    for member in survivors:
        member.start()
    for member in survivors:
        wait_until(
            lambda m=member: sum(each["health"] for each in status(m)["members"]) == len(survivors),
            "the survivors to meet",
        )


def test_a_force_does_not_prefer_another_sets_whole_directory(make_set):
    members = make_set(3)
    good, wrong, _ = members.members
    for number in range(100):
        add_note(members.client, number)
    members.wait_until_caught_up()
    members.kill_all()
    snapshot = shutil.copytree(wrong.dir, members.root / "snapshot")
    for member in members.members:
        member.wipe()
        member.clear_mark()
    add_note(members.start().renew_client(), "kept")
    members.wait_until_caught_up()
    good.stop()
    members.kill_all()
    shutil.rmtree(good.dir / "log")
    swap(wrong.dir, snapshot)
    start_together([good, wrong])
    reply = reconfigure(wrong, [good, wrong], force=True, check=False)
    assert "is of another set" in reply.get("errmsg", "")


def test_a_force_that_is_asked_of_a_survivor_without_a_log_reports_success(make_set):
    members = make_set(3)
    asked, other, _ = members.members
    add_note(members.client, "kept")
    members.wait_until_caught_up()
    asked.stop()
    add_note(members.client, "later")
    other.stop()
    members.kill_all()
    shutil.rmtree(asked.dir / "log")
    start_together([asked, other])
    underway(
        "member", "force", asked.address, other.address, "--accept-data-loss", "--uri", members.uri
    )
    assert notes(members) == ["kept", "later"]


def test_a_log_comes_back_from_a_forced_set_without_its_term(make_set):
    other, members = make_set(3), make_set(3)
    add_note(other.client, "other")
    other.wait_until_caught_up()
    survivor, *lost = other.members
    for each in lost:
        each.kill()
        each.wipe()
    wait_until(lambda: reconfigure(survivor, [survivor], force=True), "the force")
    for each in lost:
        each.start()
        underway("member", "add", each.address, "--uri", other.uri)
    other.wait_until_caught_up()
    add_note(members.client, "before")
    members.wait_until_caught_up()

    member, stranger = members.followers()[0], other.followers()[0]
    member.stop()
    stranger.stop()
    swap(member.dir / "log", stranger.dir / "log")
    FaultyDisk(stranger).fail("full", "incoming")  # A finished copy would remove the kept log.
    stranger.start()
    await_note(stranger, "No space left")
    stranger.stop()
    swap(member.dir / "log", stranger.dir / "log")
    member.start()
    assert status(member)["term"] < 1 << 32
    member.wait_until_serving()
    add_note(members.client, "later")
    assert notes(members) == ["before", "later"]


def test_a_force_under_a_leader_does_not_blame_a_store_that_is_being_replaced(make_set):
    other, members = make_set(1), make_set(3)
    add_note(other.client, "other")
    members.wait_until_caught_up()
    copier = members.followers()[0]
    for member in (copier, *other.members):
        member.stop()
    swap(copier.dir / "store", other.members[0].dir / "store")
    FaultyDisk(copier).fail("full", "incoming")
    copier.start()
    await_note(copier, "No space left")
    wait_until(lambda: all(each["health"] for each in status(copier)["members"]))

    def refusal():
        return reconfigure(copier, members.members, force=True, check=False)["errmsg"]

    wait_until(lambda: "needs no force" in refusal())


@pytest.mark.parametrize("replaced", [False, True], ids=["new disks", "new machine"])
def test_a_log_comes_back_from_an_empty_member_of_a_forced_set(make_set, replaced):
    other, members = make_set(3, SHORT_RETENTION), make_set(3, SHORT_RETENTION)
    other.wait_until_caught_up()
    survivor, *lost = other.members
    for each in lost:
        each.kill()
        each.wipe()
    wait_until(lambda: reconfigure(survivor, [survivor], force=True), "the force")
    for each in lost:
        each.start()
        underway("member", "add", each.address, "--uri", other.uri)
    for each in (other, members):
        outrun_retention(each)

    member, stranger = members.followers()[0], other.followers()[0]
    member.stop()
    stranger.stop()
    for name in ("log", "store"):
        shutil.rmtree(stranger.dir / name)
    if replaced:
        (stranger.dir / "LOGGED").unlink()
    (member.dir / "log").rename(stranger.dir / "log")
    FaultyDisk(stranger).fail("full", "incoming")  # A finished copy would replace the log.
    stranger.start()
    await_note(stranger, "No space left")
    stranger.stop()
    (stranger.dir / "log").rename(member.dir / "log")
    member.start()
    assert status(member)["term"] < 1 << 32


def test_a_log_that_was_kept_at_home_remembers_its_own_sets_force(make_set):
    members = make_set(3, SHORT_RETENTION)
    outrun_retention(members)
    survivor, member, _ = members.members
    members.wait_until_caught_up()
    wait_until(lambda: (member.dir / "LOGGED").stat().st_size, "it to note its set")
    members.kill_all()
    (member.dir / "store").rename(members.root / "unmounted")
    FaultyDisk(member).fail("full", "incoming")  # A finished copy would remove the kept log.
    start_together([survivor, member])
    with ThreadPoolExecutor(1) as pool:
        pool.submit(reconfigure, survivor, [survivor, member], force=True)
        await_note(member, "No space left")
        members.kill_all()
    swap(member.dir / "store", members.root / "unmounted")
    member.start()
    assert status(member)["term"] >= 1 << 32
    assert "that is the log again" in member.log()


@pytest.mark.parametrize("size", [1, 3])
def test_a_store_from_a_history_that_was_undone_is_not_replayed_onto(make_set, size):
    members = make_set(size)
    survivors = members.members[:2]
    asked, member = survivors[0], survivors[-1]
    add_note(members.client, 0)
    members.wait_until_caught_up()
    members.kill_all()
    directories = {each: each.copy_dir() for each in survivors}
    add_note(members.start().renew_client(), "undone")
    members.wait_until_caught_up()
    member.stop()
    snapshot = shutil.copytree(member.dir / "store", members.root / "snapshot")
    members.kill_all()
    for each, directory in directories.items():
        each.restore_dir(directory)
        each.clear_mark()
        each.start()
    if size > 1:  # After a reboot, a set of one goes on by itself.
        wait_until(lambda: reconfigure(asked, survivors, force=True), "the force")
    client = members.new_client()
    for number in range(1, 50):
        add_note(client, number)
    wait_until(lambda: member.client.shop.notes.find_one({"_id": 49}))
    member.stop()
    swap(member.dir / "store", snapshot)
    if size == 1:
        assert_waits_for_an_operator(member)
        member.stop()
        swap(member.dir / "store", snapshot)
    member.start()
    assert wait_until(lambda: member.client.shop.notes.distinct("_id")) == list(range(50))


def test_an_old_store_of_the_same_history_still_fits_after_reboots(make_set, tmp_path):
    old, members = make_set(1), make_set(1, start=False)
    (member,) = members.members
    add_note(old.client, 0)
    underway("backup", tmp_path / "saved", "--uri", old.uri)
    underway("restore", tmp_path / "saved", "--dir", member.dir)
    add_note(members.start().renew_client(), 1)
    member.stop()
    snapshot = shutil.copytree(member.dir / "store", members.root / "snapshot")
    for number in (2, 3):
        member.clear_mark()
        add_note(members.start().renew_client(), number)
        member.stop()
    swap(member.dir / "store", snapshot)
    assert notes(members.start()) == [0, 1, 2, 3]


def test_a_forced_sets_log_in_an_empty_directory_does_not_stop_another_set(make_set):
    other, members = make_set(1), make_set(3)
    (stranger,) = other.members
    add_note(other.client, "other")
    stranger.stop()
    shutil.rmtree(stranger.dir / "log")
    stranger.start()
    wait_until(lambda: reconfigure(stranger, [stranger], force=True), "the force")
    stranger.stop()

    member = members.followers()[0]
    member.stop()
    for name in ("log", "store"):
        shutil.rmtree(member.dir / name)
    (member.dir / "LOGGED").unlink()
    shutil.copytree(stranger.dir / "log", member.dir / "log")
    member.start()
    assert status(member)["term"] < 1 << 32
    member.wait_until_serving()
    add_note(members.client, "later")
    assert notes(members) == ["later"]
    wait_until(lambda: "stays until you remove it" in member.log(), "it to tidy up")


def test_a_store_that_is_copied_from_another_member_by_hand_fits(make_set):
    members = make_set(3)
    donor, member = members.followers()
    members.new_client(w=3).shop.notes.insert_one({"_id": 0})
    donor.stop()
    add_note(members.client, 1)
    member.stop()
    shutil.rmtree(member.dir / "store")
    shutil.copytree(donor.dir / "store", member.dir / "store")
    members.start().wait_until_caught_up()
    assert member.client.shop.notes.distinct("_id") == [0, 1]
    assert "does not fit the log" not in member.log()


def test_a_forced_sets_directory_without_its_store_does_not_stop_its_restore(make_set, tmp_path):
    members = make_set(3, SHORT_RETENTION)
    first, _, member = members.members
    members.wait_until_caught_up()
    for each in members.members[:2]:
        each.kill()
        each.wipe()
    wait_until(lambda: reconfigure(member, [member], force=True), "the force")
    for each in members.members[:2]:
        each.start()
        underway("member", "add", each.address, "--uri", members.uri)
    outrun_retention(members)
    add_note(members.client, "saved")
    underway("backup", tmp_path / "saved", "--uri", members.uri)
    members.kill_all()
    former = member.copy_dir()
    for each in members.members:
        each.wipe()
    underway("restore", tmp_path / "saved", "--dir", first.dir)
    members.start().wait_until_caught_up()

    member.stop()
    member.restore_dir(former)
    shutil.rmtree(member.dir / "store")
    member.start()
    member.wait_until_serving()
    assert "does not fit the log" in member.log()
    assert all(status(each)["term"] < 1 << 32 for each in members.members)
    add_note(members.new_client(), "written later")
    assert notes(members) == ["saved", "written later"]
