"""Streams follow transactions whose writes take more to describe than one entry may hold."""

import os
import time

import pytest
from harness import BINARY, wait_until
from pymongo.errors import OperationFailure
from replica_tools import SHORT_RETENTION, segments, shift_clock, write_padding
from stream_tools import RandomWrites, contents, replay, take, take_through

IMAGES = {"changeStreamPreAndPostImages": {"enabled": True}}
VERSIONS = 30


def rewrite(scans, session):
    for version in range(1, VERSIONS + 1):
        scan = {"version": version, "bytes": os.urandom(1 << 20)}
        scans.replace_one({"_id": 1}, scan, session=session)


def test_a_stream_gives_every_write_of_a_large_transaction_and_none_of_an_aborted_one(db):
    db.c.insert_one({"_id": 1})
    versions = [{"$match": {"ns.coll": "c"}}, {"$project": {"fullDocument.bytes": 0}}]
    with db.watch(versions) as stream, db.client.start_session() as session:
        with session.start_transaction():
            rewrite(db.c, session)
            session.abort_transaction()
        with session.start_transaction():
            rewrite(db.c, session)
            db.c.insert_one({"_id": "outside"})
        outside, *events = take(stream, 1 + VERSIONS)
    assert outside["documentKey"] == {"_id": "outside"}
    assert [each["fullDocument"]["version"] for each in events] == list(range(1, VERSIONS + 1))
    assert len({(each["clusterTime"], each["txnNumber"]) for each in events}) == 1
    for first in (0, 11, VERSIONS - 2):
        with db.watch(versions, resume_after=events[first]["_id"], batch_size=2) as resumed:
            assert take(resumed, VERSIONS - first - 1) == events[first + 1 :]


@pytest.mark.parametrize("options", [{}, IMAGES])
def test_its_events_are_those_of_the_same_writes_in_a_small_transaction(db, options):
    def events_of(padding):
        for name in "ab":
            db.drop_collection(name)
            db.create_collection(name, **options)
        writes = RandomWrites(db, seed=1)
        of_interest = [{"$match": {"ns.coll": {"$in": ["a", "b"]}}}]
        images = {"full_document_before_change": "whenAvailable"}
        with db.watch(of_interest, "whenAvailable", **images) as stream:
            with db.client.start_session() as session, session.start_transaction():
                for number in range(60):
                    writes.statement(session)
                    scan = {"number": number, "bytes": bytes(padding)}
                    db.scans.replace_one({"_id": 1}, scan, upsert=True, session=session)
            db.a.insert_one({"_id": "end"})
            events = take_through(stream, "end")
        db.a.delete_one({"_id": "end"})
        assert replay(events) == contents(db, "ab")
        varying = {"_id", "clusterTime", "wallTime", "lsid", "txnNumber"}
        return [{name: event[name] for name in event.keys() - varying} for event in events]

    db.create_collection("scans")
    assert events_of(padding=1 << 20) == events_of(padding=1)


def test_a_log_without_history_is_held_for_its_events(make_set):
    """KB1571"""
    members = make_set(1, SHORT_RETENTION)
    scans = members.client.shop.scans
    scans.insert_one({"_id": 1})
    with members.client.start_session() as session:
        session.start_transaction()
        rewrite(scans, session)
        for _ in range(8):  # The log would be trimmed five times a second.
            write_padding(members, 4)
            time.sleep(0.2)
        with scans.watch() as stream:
            session.commit_transaction()
            assert stream.next()["fullDocument"]["version"] == 1


def commit_late(make_set, watched):
    """Returns the set, its last segment with early entries, and a token from before the commit."""
    members = make_set(1, ["--log-retention-mb", 32])
    [member] = members.members
    shop = members.client.shop
    shop.scans.insert_one({"_id": 1})
    with members.client.start_session() as session:
        session.start_transaction()
        rewrite(shop.scans, session)
        early = segments(member)[-1]
        wait_until(lambda: write_padding(members) or segments(member)[-1] > early, "a segment")
        write_padding(members, 33)
        with shop[watched].watch() as stream:
            token = stream.resume_token
        session.commit_transaction()
    return members, early, token


def commit_and_lose_early_entries(make_set, watched):
    members, early, token = commit_late(make_set, watched)
    [member] = members.members
    shift_clock(member, 3600)  # After this restart, the hold on the log has run out.
    member.restart()
    members.leader()
    wait_until(lambda: segments(member)[0] > early, "the log to be trimmed")
    return members.client.shop, token


@pytest.mark.parametrize("end", ["stop", "kill"])  # After a stop, it replays nothing.
def test_the_log_is_held_through_a_restart(make_set, end):
    """KB1571"""
    members, _, token = commit_late(make_set, "scans")
    getattr(members.members[0], end)()
    members.start()
    time.sleep(1)  # The log would be trimmed five times a second.
    assert members.client.shop.scans.watch(resume_after=token).next()["ns"]["coll"] == "scans"


def test_a_stream_of_another_collection_does_not_need_its_early_entries(make_set):
    shop, token = commit_and_lose_early_entries(make_set, "invoices")
    shop.invoices.insert_one({"_id": "after"})
    with shop.invoices.watch(resume_after=token) as stream:
        assert stream.next()["documentKey"] == {"_id": "after"}


@pytest.mark.timed
@pytest.mark.skipif("san/" in BINARY, reason="its size can outlast a transaction under a sanitizer")
def test_nor_does_one_that_is_open_across_the_commit(make_set):
    """The padding outruns the log's hold of 256 MiB, within the transaction's minute."""
    members = make_set(1, SHORT_RETENTION)
    [member] = members.members
    shop = members.client.shop
    shop.scans.insert_one({"_id": 1})
    with members.client.start_session() as session:
        session.start_transaction()
        rewrite(shop.scans, session)
        early = segments(member)[-1]

        def trimmed():
            shop.padding.replace_one({"_id": 0}, {"bytes": os.urandom(8 << 20)}, upsert=True)
            return segments(member)[0] > early

        wait_until(trimmed, "the log to be trimmed", interval=0)
        with shop.invoices.watch() as stream, shop.scans.watch() as needs_them:
            session.commit_transaction()
            shop.invoices.insert_one({"_id": "after"})
            assert stream.next()["documentKey"] == {"_id": "after"}
            with pytest.raises(OperationFailure) as error:
                needs_them.next()
    assert error.value.code == 286
