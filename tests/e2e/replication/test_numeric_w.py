"""A write that waits for more members than a majority."""

from concurrent.futures import ThreadPoolExecutor
from uuid import uuid4

from bson import Binary, Int64
from harness import TIMEOUT, wait_until
from raw_wire import ask
from replica_tools import reconfigure

UNSATISFIABLE = 100
STEPPED_DOWN = 189


def test_the_wait_ends_when_the_set_shrinks_and_a_retry_does_not_deny_the_write(make_set):
    members = make_set(3)
    members.followers()[0].kill()
    wait_until(lambda: members.client.shop.totals.insert_one({}), "a write")
    insert = {
        "insert": "totals",
        "documents": [{"_id": 1}],
        "writeConcern": {"w": 3, "wtimeout": TIMEOUT * 1000},
        "lsid": {"id": Binary.from_uuid(uuid4())},
        "txnNumber": Int64(1),
    }

    def send():
        return ask(members.leader(), insert, "shop")

    def written():
        reply = send()
        return reply["ok"] and reply

    with ThreadPoolExecutor() as pool:
        first = pool.submit(wait_until, written)
        wait_until(lambda: members.client.shop.totals.find_one({"_id": 1}), "the write")
        wait_until(lambda: reconfigure(members.leader(), members.running()), "the removal")
        # The second is for an election by chance.
        assert first.result()["writeConcernError"]["code"] in (UNSATISFIABLE, STEPPED_DOWN)

    def refused():
        reply = send()
        return reply.get("code") == UNSATISFIABLE and reply

    assert wait_until(refused).get("errorLabels") == ["NoWritesPerformed"]
