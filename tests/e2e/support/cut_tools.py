"""Cuts links and slows disks, through slow_majority.c."""

from pathlib import Path

from replica_tools import preload


def fault(member, name):
    path = Path(member.env["FAULTS"], str(name))
    path.parent.mkdir(exist_ok=True)
    path.touch()


def start(members):
    for member in members.members:
        preload(member, "slow_majority")
        member.env["FAULTS"] = f"{member.dir}-faults"
    return members.start()


def cut_off(leader, far):
    for member in far:
        fault(leader, member.port)
        fault(member, leader.port)
        member.restart()  # That ends the connections which it has.


def make_late(members):
    """Returns a follower that lacks a committed index, and makes no headway with it."""
    shop = members.client.shop
    shop.invoices.insert_many({"serial": serial} for serial in range(2000))
    late = members.followers()[0]
    members.wait_until_caught_up()
    late.stop()
    index = {"key": {"serial": 1}, "name": "serial_1"}
    job = shop.command("createIndexes", "invoices", indexes=[index], docsPerSecond=500)["jobId"]
    members.client.admin.command("controlJob", job, action="pause")
    members.start().wait_until_caught_up()
    return late
