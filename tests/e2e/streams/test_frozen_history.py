"""A member freezes just before another asks it for history."""

import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from disks.test_history import SHORT_LOG, fill
from harness import wait_until
from replica_tools import reconfigure

RESUMES = 8


@pytest.mark.timed
def test_a_current_stream_does_not_wait_until_a_frozen_donor_is_given_up(make_set):
    members = make_set(3, start=False)
    leader, *others = members.members
    leader.flags = [*leader.flags, *SHORT_LOG]
    passive = {member: {"priority": 0} for member in others}
    members.start()
    wait_until(lambda: reconfigure(members, members.members, passive))
    wait_until(lambda: members.leader() is leader, "the only member that may lead")
    c, admin = leader.client.shop.c, leader.client.admin
    start = c.database.command("insert", "c", documents=[{}])["operationTime"]
    fill(members)
    order = [member["name"] for member in admin.command("replSetGetStatus")["members"]]
    donor = min(others, key=lambda member: order.index(member.address))
    with c.watch() as current, ThreadPoolExecutor(RESUMES) as pool:
        donor.process.send_signal(signal.SIGSTOP)
        for _ in range(RESUMES):
            pool.submit(lambda: c.watch(start_at_operation_time=start).close())
        opening = {"command.aggregate": "c"}
        wait_until(lambda: len(admin.command("currentOp", **opening)["inprog"]) == RESUMES)
        c.insert_one({"_id": "new"})
        next(current)
        status = admin.command("replSetGetStatus")
        donor.process.send_signal(signal.SIGCONT)
    assert all(member["health"] for member in status["members"])
