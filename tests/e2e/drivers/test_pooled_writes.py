"""Writes that wait for one of a driver's connections while the leader changes."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

from bson import Int64, ObjectId
from harness import wait_until
from raw_wire import Raw
from transaction_tools import RawTransaction

WRITERS, CONNECTIONS = 12, 3


def test_they_are_retried_when_a_leader_steps_down_for_lack_of_a_majority(make_set):
    members = make_set(3)
    leader, followers = members.leader(), members.followers()
    client = members.new_client(maxPoolSize=CONNECTIONS)
    notes = client.shop.notes
    notes.insert_one({})
    with ThreadPoolExecutor(WRITERS) as pool:
        for follower in followers:
            follower.pause()
        writes = [pool.submit(notes.insert_one, {}) for _ in range(WRITERS)]
        wait_until(lambda: not leader.hello()["isWritablePrimary"], "the leader to step down")
        for follower in followers:
            follower.resume()
        for write in writes:
            write.result()
    assert notes.count_documents({}) == 1 + WRITERS


def test_one_that_has_lost_its_number_is_resent_after_the_leader_was_paused(make_set):
    members = make_set(3)
    write = {"insert": "notes", "documents": [{}], "lsid": RawTransaction().fields["lsid"]}
    hello = {"hello": 1, "client": {"driver": {"name": "PyMongo"}}, "compression": []}

    def is_told_to_resend():
        """Only just after the loss of the lead, which a starved machine may miss."""
        leader, followers = members.leader(), members.followers()
        with Raw(leader) as pooled:
            pooled.command(hello, "admin")
            leader.pause()
            wait_until(lambda: any(each.role() == "leader" for each in followers), "a successor")
            leader.resume()
            reply = wait_until(lambda: (got := pooled.command(write)).get("code") == 10107 and got)
        return {"SystemOverloadedError", "RetryableError"} <= set(reply["errorLabels"])

    wait_until(is_told_to_resend)


def test_one_that_has_lost_its_number_is_resent_after_an_announced_handover(make_set):
    members = make_set(3)
    write = {"insert": "notes", "documents": [{}], "lsid": RawTransaction().fields["lsid"]}
    hello = {"hello": 1, "client": {"driver": {"name": "PyMongo"}}, "compression": []}

    def refusal():
        """None if the lead has moved by itself."""
        with Raw(members.leader()) as pooled:
            pooled.command(hello, "admin")
            if not pooled.command({"replSetStepDown": 10}, "admin")["ok"]:
                return None
            time.sleep(2.5)  # However long a slow request has held the connection.
            reply = pooled.command(write)
        return reply if reply.get("code") == 10107 else None

    assert {"SystemOverloadedError", "RetryableError"} <= set(wait_until(refusal)["errorLabels"])


def test_a_leader_that_steps_down_answers_a_retryable_write_and_keeps_its_connection(make_set):
    """PyMongo would empty its pool, and then run only the first part of each waiting bulk write."""
    members = make_set(3)
    members.client.test.notes.insert_one({})
    write = {"insert": "notes", "documents": [{}], "txnNumber": Int64(1)}
    hello = {"hello": 1, "client": {"driver": {"name": "PyMongo"}}, "compression": []}
    with Raw(members.leader()) as pooled:
        pooled.command(hello, "admin")
        for follower in members.followers():
            follower.pause()
        reply = pooled.command(write | {"lsid": RawTransaction().fields["lsid"]})
    assert reply and "RetryableWriteError" in reply["errorLabels"]


def test_a_leader_that_stops_stays_to_turn_away_the_writes_that_waited(make_set):
    """A closed connection, a failed monitor or an error of shutdown empties the pool of PyMongo."""
    members = make_set(3)
    hello = {"hello": 1, "client": {"driver": {"name": "PyMongo"}}, "backpressure": True}

    def is_told_to_resend():
        """It stays only briefly, which a starved machine may miss."""
        leader = members.start().leader()
        slow = members.members[leader.index - 1]
        note = {"_id": ObjectId()}
        write = {"insert": "notes", "documents": [note], "lsid": RawTransaction().fields["lsid"]}

        def after_a_slow_write():
            with contextlib.suppress(OSError):
                pooled.command(write | {"writeConcern": {"w": 3}})
                monitored = (monitor.command({"hello": 1}, "admin") or {}).get("ok")
                return monitored and pooled.command(write)

        with Raw(leader) as pooled, Raw(leader) as monitor, ThreadPoolExecutor(1) as pool:
            pooled.command(hello | {"compression": []}, "admin")
            monitor.command(hello, "admin")
            slow.pause()
            waiting = pool.submit(after_a_slow_write)
            wait_until(lambda: waiting.done() or leader.client.test.notes.find_one(note))
            leader.stop()
            slow.resume()
        reply = waiting.result() or {}
        return reply.get("code") == 10107 and "RetryableError" in reply["errorLabels"]

    wait_until(is_told_to_resend)
