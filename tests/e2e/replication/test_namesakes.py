"""A set still lists a dead member, whose address has gone to another set of the same name."""

import shutil
import time

import pytest
from harness import underway, wait_until
from pymongo.errors import OperationFailure
from refusals import refused
from replica_tools import reconfigure

OTHER_SET = 93


def take_address(heir, dead):
    heir.port, heir.address = dead.port, dead.address


def retire(member):
    member.kill()
    member.clear_mark()


def status(member):
    return member.client.admin.command("replSetGetStatus")


@pytest.mark.parametrize("size", [1, 3])
def test_a_driver_neither_writes_to_nor_reads_from_the_other_set(make_set, size):
    ours, theirs = make_set(3), make_set(size, start=False)
    lost = ours.followers()[0]
    client = lost.new_client()  # Like a driver that has followed the address.
    ours.client.shop.c.insert_one({"_id": "ours"})
    wait_until(client.shop.c.find_one)
    retire(lost)
    take_address(theirs.members[0], lost)
    time.sleep(1)  # Their cluster times are then the greater ones, which drivers keep.
    theirs.start().client.shop.c.insert_one({"_id": "theirs"})
    wait_until(
        lambda: client.admin.command("hello")["setHash"] == theirs.leader().hello()["setHash"]
    )

    for _ in range(2):
        with refused(OTHER_SET, "another set"):
            client.shop.c.find_one()
        with refused(OTHER_SET, "another set"):
            client.shop.c.insert_one({})
    assert theirs.client.shop.c.distinct("_id") == ["theirs"]
    wait_until(lambda: lost.address not in ours.leader().hello()["hosts"], "drivers to be told")

    theirs.kill_all()
    lost.clear_mark()
    lost.start()
    wait_until(lambda: lost.address in ours.leader().hello()["hosts"], "the member to be back")
    assert wait_until(client.shop.c.find_one) == {"_id": "ours"}


def test_an_empty_member_joins_only_the_set_that_it_names(make_set):
    ours, theirs = make_set(3), make_set(3, start=False)
    lost, heir = ours.followers()[0], theirs.members[0]
    ours.client.shop.c.insert_one({"_id": "ours"})
    retire(lost)
    take_address(heir, lost)
    heir.start()
    wait_until(lambda: status(heir)["setId"] or "lists this member" in heir.log(), "a verdict")
    assert (status(heir)["setId"], status(heir)["term"]) == ("", 0)

    theirs.start().client.shop.c.insert_one({"_id": "theirs"})
    retire(heir)
    heir.wipe()
    theirs.start().wait_until_caught_up()
    assert heir.client.shop.c.distinct("_id") == ["theirs"]


def test_an_empty_member_does_not_take_the_term_of_another_set_that_was_forced(make_set):
    forced, ours = make_set(2), make_set(3, start=False)
    survivor = forced.members[0]
    forced.members[1].kill()
    wait_until(lambda: survivor.role() != "leader")
    direct = f"mongodb://{survivor.address}/?directConnection=true"
    underway("member", "force", survivor.address, "--accept-data-loss", "--uri", direct)
    empty, _, retired = ours.members
    take_address(retired, survivor)
    empty.start()

    until = time.monotonic() + 3  # It asks for votes several times a second.
    while time.monotonic() < until:
        assert status(empty)["term"] == 0
        time.sleep(0.1)


def test_a_forced_set_hears_the_empty_members_that_it_names_after_a_reboot(make_set):
    members = make_set(3)
    members.new_client(w=3).shop.c.insert_one({"_id": "kept"})
    survivor = members.leader()
    members.kill_all()
    survivor.start()
    wait_until(lambda: reconfigure(survivor, [survivor], force=True), "the force")
    retire(survivor)

    newcomers = [members.add_member() for _ in range(2)]
    members.members = [survivor, *newcomers]
    for member in members.members:
        member.start()
    wait_until(lambda: survivor.role() == "leader", "the survivor to lead")
    for member in newcomers:
        underway("member", "add", member.address, "--uri", members.uri)
        assert wait_until(member.client.shop.c.find_one) == {"_id": "kept"}


def test_a_survivor_that_is_forced_without_its_log_keeps_its_drivers(make_set):
    members = make_set(3)
    survivor = members.members[0]
    drivers = [members.new_client(w=3) for _ in range(2)]
    for number, driver in enumerate(drivers):
        driver.shop.c.insert_one({"_id": number})
    survivor.stop()
    members.kill_all()
    shutil.rmtree(survivor.dir / "log")
    time.sleep(1)  # Foundings are told apart by the second.
    survivor.start()
    wait_until(lambda: reconfigure(survivor, [survivor], force=True), "the force")

    def count(driver):
        try:
            return driver.shop.c.count_documents({})
        except OperationFailure as error:
            assert error.code != OTHER_SET, error
            raise

    assert wait_until(lambda: count(drivers[0])) == 2
    survivor.stop()
    survivor.start()
    assert wait_until(lambda: count(drivers[1])) == 2
