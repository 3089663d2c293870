"""A write whose client has left logs no more, since that could undo the client's later writes."""

import socket

import pytest
from harness import wait_until
from raw_wire import MORE_TO_COME, Raw, message
from statement_tools import AS_JOB, ROWS, SMALL_ATOMIC, counts, load, running


def updates_in(member):
    return member.client.admin.command({"currentOp": 1, "command.update": "c"})["inprog"]


@pytest.mark.parametrize("acknowledged", [True, False])
def test_a_write_whose_connection_has_closed_runs_only_if_it_wants_no_reply(make_set, acknowledged):
    member = make_set(1).leader()
    member.client.test.c.insert_one({"_id": 1, "n": 0})
    write = {"update": "c", "updates": [{"q": {"_id": 1}, "u": {"n": 1}}], "$db": "test"}
    with Raw(member) as connection:
        connection.command({"ping": 1})
        member.pause()
        connection.send(message(write, flags=0 if acknowledged else MORE_TO_COME))
        connection.socket.shutdown(socket.SHUT_WR)
        member.resume()
        while connection.socket.recv(4096):  # Until the member has done with it.
            pass
    assert member.client.test.c.find_one()["n"] == (0 if acknowledged else 1)


@pytest.mark.parametrize("options", [AS_JOB, {}], ids=["runAsJob", "plain"])
def test_a_repeat_of_a_paused_job_ends_when_its_client_leaves(make_set, options):
    member = make_set(1, SMALL_ATOMIC).leader()
    collection, admin = load(member.client.test.c), member.client.admin
    step = {"q": {}, "u": {"$inc": {"n": 1}}, "multi": True}
    write = {"update": "c", "updates": [step], "$db": "test"}
    with Raw(member) as first:
        first.send(message(write | AS_JOB | {"docsPerSecond": 1}))
        job = wait_until(lambda: running(member))["id"]
        admin.command("controlJob", job, action="pause")
        with Raw(member) as repeat:
            repeat.send(message(write | options))
            wait_until(lambda: len(updates_in(member)) == 2)
        wait_until(lambda: len(updates_in(member)) == 1, "the repeat to end")
        admin.command("controlJob", job, action="abort")
        assert not first.receive()["ok"]
    assert set(counts(collection)) <= {0, 1} and counts(collection).get(1, 0) < ROWS
