"""A write that takes many minutes holds up no more than it must."""

import contextlib
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

import pytest
from harness import wait_until
from pymongo.errors import ExecutionTimeout, OperationFailure


def repeated(step, times=100):
    return {"$reduce": {"input": {"$literal": [0] * times}, "initialValue": "$n", "in": step}}


SLOW = {"$expr": repeated(repeated(repeated("$n", 500)))}  # Five million steps for each document.


def fill(collection):
    collection.insert_many({"_id": i, "n": 0} for i in range(2, 5000))


@contextlib.contextmanager
def running(member, command):
    """The block runs while `command` does, which is then killed."""
    admin, name = member.client.admin, next(iter(command))
    with ThreadPoolExecutor(1) as pool:
        write = pool.submit(member.client.test.command, command | {"maxTimeMS": 200_000})
        (op,) = wait_until(
            lambda: admin.command({"currentOp": 1, f"command.{name}": "held"})["inprog"],
            "the write to be listed",
        )
        try:
            yield
        finally:
            admin.command("killOp", op=op["opid"])
        with pytest.raises(OperationFailure) as failure:
            write.result()
    assert failure.value.code == 11601


def test_a_long_find_and_modify_with_a_projection_leaves_the_network_thread(make_set):
    member = make_set(1, ["--threads", 1]).leader()
    fill(member.client.test.held)
    update = {"$set": {"note": "x" * 20_000}}
    command = {"findAndModify": "held", "query": SLOW, "update": update, "fields": {"note": 0}}
    with running(member, command):
        assert member.hello()["ok"]


def test_documents_expire_while_a_statement_holds_another_collection(make_set):
    member = make_set(1, ["--threads", 4]).leader()
    db = member.client.test
    old = {"_id": 0, "n": 0, "at": datetime.now(UTC) - timedelta(hours=1)}
    db.held.insert_many([old, {"_id": 1, "n": 0, "pad": bytes(15_000_000)}])
    fill(db.held)
    db.held.create_index("at", expireAfterSeconds=10**6)
    db.idle.create_index("at", expireAfterSeconds=0)

    def is_held():
        with contextlib.suppress(ExecutionTimeout):
            db.command("update", "held", updates=[{"q": {"_id": 1}, "u": {"$inc": {"hits": 1}}}],
                       maxTimeMS=3000)  # fmt: skip
            return False
        return True

    with running(member, {"delete": "held", "deletes": [{"q": SLOW, "limit": 0}]}):
        db.held.update_many({}, {"$set": {"seen": 1}})  # It must test each of them again.
        wait_until(is_held, "the statement to fall 256 MiB behind")
        db.command("collMod", "held", index={"name": "at_1", "expireAfterSeconds": 0})
        for _ in range(2):  # The first can go in a round that began before the change.
            db.idle.insert_one(old)
            wait_until(lambda: not db.idle.find_one(), "expiry")
