"""A restored set changes none of its documents by itself until an operator says so."""

import datetime
import json
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import underway, wait_until
from statement_tools import ROWS, SMALL_ATOMIC, counts, load, running, slow_increment

LONG_AGO = datetime.datetime(2001, 1, 1)


def restore(make_set, backup):
    new = make_set(3, SMALL_ATOMIC, start=False, name="restored")
    underway("restore", backup, "--dir", new.members[0].dir)  # The others copy it.
    return new.start()


def change_leader(members):
    old = members.leader()
    old.kill()
    members.leader()
    old.start()
    members.wait_until_healthy()


def await_expiry_passes(db):
    """A collection that is made after the restore is not held, and shows that expiry has run."""
    db.witness.create_index("at", expireAfterSeconds=0)
    for _ in range(2):
        db.witness.insert_one({"at": LONG_AGO})
        wait_until(lambda: db.witness.count_documents({}) == 0, "a pass of expiry")


def test_documents_expire_only_once_expiry_is_resumed(make_set, tmp_path):
    old = make_set(1)
    old.client.shop.drafts.create_index("at", expireAfterSeconds=0)
    for life in (2, 8, 32):  # Until a backup is quicker than the documents' life.
        due = time.time() + life
        at = datetime.datetime.fromtimestamp(due, datetime.UTC)
        old.client.shop.drafts.delete_many({})
        old.client.shop.drafts.insert_many({"at": at} for _ in range(100))
        underway("backup", backup := tmp_path / f"saved{life}", "--uri", old.uri)
        if old.client.shop.drafts.count_documents({}) == 100:
            break
    wait_until(lambda: old.client.shop.drafts.count_documents({}) == 0, "the old set to expire")

    new = restore(make_set, backup)
    db = new.client.shop
    for _ in range(2):
        await_expiry_passes(db)
        assert db.drafts.count_documents({}) == 100
        change_leader(new)
        underway("index", "replace", "shop.drafts", "at_1", "--uri", new.uri)

    def status(*flags):
        return underway("status", "--uri", new.uri, *flags, check=False).stdout

    assert "Expiry is held since the restore, in shop.drafts" in status()
    assert json.loads(status("--json"))["expiryHeld"] == ["shop.drafts"]
    underway("expiry", "resume", "--uri", new.uri)
    wait_until(lambda: db.drafts.count_documents({}) == 0, "the documents to expire")
    change_leader(new)
    assert json.loads(status("--json"))["expiryHeld"] == []


@pytest.mark.parametrize("action", ["resume", "abort"])
def test_an_unfinished_statement_waits_for_the_operator(make_set, tmp_path, action):
    old = make_set(1, SMALL_ATOMIC)
    with ThreadPoolExecutor(1) as pool:
        pool.submit(slow_increment, load(old.client.shop.c))
        job = wait_until(lambda: running(old.members[0], 1), "the statement to begin")["id"]
        old.client.admin.command("controlJob", job, action="limit", docsPerSecond=20)
        underway("backup", tmp_path / "saved", "--uri", old.uri)
        underway("jobs", "abort", job, "--uri", old.uri)
    spoiled = counts(old.client.shop.c)[1]

    new = restore(make_set, tmp_path / "saved")
    saved = counts(new.client.shop.c)
    assert 0 < saved[1] <= spoiled
    underway("jobs", "limit", job, 0, "--uri", new.uri)
    change_leader(new)
    await_expiry_passes(new.client.shop)
    assert counts(new.client.shop.c) == saved
    assert "held since the restore" in underway("status", "--uri", new.uri, check=False).stdout

    underway("jobs", action, job, "--uri", new.uri)
    wait_until(lambda: not running(new.leader()), "the statement to end")
    assert counts(new.client.shop.c) == ({1: ROWS} if action == "resume" else saved)
