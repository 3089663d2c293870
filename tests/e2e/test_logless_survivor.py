"""A set is forced while the member that holds its last writes has lost its log."""

import shutil

from harness import underway, wait_until
from replica_tools import status


def start_survivors(holder, other):
    shutil.rmtree(holder.dir / "log")
    for member in (holder, other):
        member.start()
    for member in (holder, other):
        wait_until(lambda m=member: sum(each["health"] for each in status(m)["members"]) == 2)


def test_the_command_line_follows_it_once_it_is_forced_alone(make_set):
    members = make_set(3)
    holder, other = members.followers()
    members.new_client(w=3).shop.notes.insert_one({})
    wait_until(lambda: (holder.dir / "LOGGED").stat().st_size, "it to note its set")
    holder.stop()
    members.kill_all()
    start_survivors(holder, other)
    underway("member", "force", holder.address, "--accept-data-loss", "--uri", members.uri)
    # The one that was left out still lists it.
    underway("status", "--uri", f"mongodb://{other.address}/?replicaSet={members.name}")
