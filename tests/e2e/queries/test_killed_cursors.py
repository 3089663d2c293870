"""Killing a cursor ends the work that is being done for it."""

from concurrent.futures import ThreadPoolExecutor

from harness import wait_until
from refusals import refused


def test_kill_cursors_stops_a_running_get_more(db):
    db.c.insert_one({"a": list(range(10_000))})
    endless = [{"$set": {"b": "$a", "c": "$a"}}, *({"$unwind": f"${x}"} for x in "abc")]
    with db.client.start_session() as session, ThreadPoolExecutor() as pool:
        pipeline = [*endless, {"$count": "n"}]
        opened = db.command(
            "aggregate", "c", pipeline=pipeline, cursor={"batchSize": 0}, session=session
        )
        cursor = opened["cursor"]["id"]
        more = pool.submit(
            db.command, "getMore", cursor, collection="c", maxTimeMS=30_000, session=session
        )
        running = {"currentOp": 1, "command.getMore": cursor}
        wait_until(lambda: db.client.admin.command(running)["inprog"])
        assert db.command("killCursors", "c", cursors=[cursor])["cursorsKilled"] == [cursor]
        with refused() as caught:
            more.result()
    # It is listed while it waits for a thread too, and then finds no cursor.
    assert caught.value.code in (237, 43)
