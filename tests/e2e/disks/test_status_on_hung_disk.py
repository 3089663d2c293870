"""Status commands and probes answer while a member's reads hang."""

import json
from urllib.request import urlopen

from harness import TIMEOUT, underway
from job_tools import make_leader
from replica_tools import FaultyDisk


def test_a_hung_disk_holds_up_no_status(make_set):
    members = make_set(3, ["--threads", 1], start=False)
    hung = members.members[0]
    address = f"127.0.0.1:{members.reserve_port()}"
    hung.flags = [*hung.flags, "--http", address]
    disk = FaultyDisk(hung)
    members.start()
    make_leader(members, members.members[1])
    members.client.shop.create_collection("empty")
    members.client.shop.c.insert_many({"n": i} for i in range(1000))

    def run(*args, **options):
        return underway(*args, "--uri", members.uri, "--json", timeout=TIMEOUT, **options)

    run("update", "shop.c", "{}", '{"$set": {"a": 1}}')
    members.wait_until_caught_up()
    hung.stop()  # The statement's record is then in a table, and in no cache.
    hung.start()
    members.wait_until_healthy()
    disk.fail("slow", "store")
    try:
        status = json.loads(run("status", check=False).stdout)
        notes = {each["address"]: each["note"] for each in status["members"]}
        assert not status["ok"] and status["leader"] and "disk" in notes[hung.address]
        for path in ("metrics", "healthz", "metrics"):
            with urlopen(f"http://{address}/{path}", timeout=TIMEOUT) as response:
                assert response.status == 200
        assert hung.client.admin.command("ping")["ok"]
        [job] = json.loads(run("index", "create", "shop.empty", "n").stdout)["jobs"]
        assert job["unreachable"] == [hung.address]
    finally:
        disk.heal()
