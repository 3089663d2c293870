"""The open bug of a leader whose only majority needs a slow disk."""

import contextlib
import subprocess
import time
from pathlib import Path

import pymongo
from known_bugs import known_bug
from pymongo.errors import PyMongoError


def fault(member, name):
    path = Path(member.env["FAULTS"], str(name))
    path.parent.mkdir(exist_ok=True)
    path.touch()
    return path


@known_bug("KB374", "a leader that is cut off from two members stays, at a slow disk's pace")
def test_a_leader_whose_only_majority_is_slow_hands_over(make_set):
    members = make_set(5, start=False)
    library = members.root / "slow_majority.so"
    source = Path(__file__).with_name("slow_majority.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    for member in members.members:
        member.env |= {"LD_PRELOAD": str(library), "FAULTS": f"{member.dir}-faults"}
    for _ in range(5):  # An election by chance may pass one round, but not all.
        members.start()
        leader = members.leader()
        slow, _, *far = (member for member in members.members if member is not leader)
        faults = [fault(slow, "slow")]
        for member in far:
            faults += [fault(leader, member.port), fault(member, leader.port)]
            member.restart()  # That ends the connections which it has.
        deadline = time.monotonic() + 10
        while time.monotonic() < deadline:
            with contextlib.suppress(PyMongoError), pymongo.timeout(3):
                members.client.shop.invoices.insert_one({})
        assert members.leader() is not leader, "the leader stays"
        for path in faults:
            path.unlink()
