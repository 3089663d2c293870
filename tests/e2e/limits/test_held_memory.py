"""What transactions' cursors and unread replies hold counts toward the member's limits."""

import contextlib

from harness import wait_until
from raw_wire import Raw, ask, message
from transaction_tools import RawTransaction, no_room_for_large_messages

OVERLOADED = 262


def test_a_cursor_counts_its_transactions_writes_until_that_ends(make_set):
    member = make_set(1, ["--cursor-memory-mb", 8]).leader()
    member.client.test.c.insert_many({} for _ in range(3))
    find = {"find": "c", "batchSize": 1}

    def cursors_until_refused():
        transaction = RawTransaction()
        assert transaction.start(member, {"insert": "d", "documents": [{"pad": bytes(10**6)}]})["n"]
        for count in range(20):
            if transaction.run(member, find).get("code") == OVERLOADED:
                return count
            assert transaction.run(member, {"insert": "d", "documents": [{}]})["n"]
        raise AssertionError("no cursor was refused")

    assert cursors_until_refused() > 0
    wait_until(cursors_until_refused, "the aborted transaction's cursors to be freed")


def test_large_replies_do_not_pile_up(make_set):
    member = make_set(1, ["--buffer-mb", 1]).leader()
    member.client.test.c.insert_one({"text": "x" * 15_000_000})
    with no_room_for_large_messages(member):
        assert ask(member, {"distinct": "c", "key": "text"}).get("code") == OVERLOADED
    modify = {"findAndModify": "c", "update": {"$max": {"n": 1}}, "$db": "test"}
    with contextlib.ExitStack() as stack:
        for _ in range(25):
            unread = stack.enter_context(Raw(member))
            unread.send(message(modify))
            unread.socket.recv(1)
        assert ask(member, {"serverStatus": 1})["queues"]["bufferedBytes"] < 300 << 20
