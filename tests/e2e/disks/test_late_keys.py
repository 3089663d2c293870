"""Two builds whose samples miss their keys share too little room (KB1615)."""

import os

from disks.test_large_writes_on_small_disks import await_measurement
from job_tools import Job
from own_disk import leave_free, own_disk

INDEX = {"key": {"lines": 1, "text": 1}, "name": "lines"}


def test_one_of_two_builds_ends_if_each_fits_alone(make_set):
    members = make_set(1, flags=["--cache-mb", 64], start=False)
    [member] = members.members
    with own_disk(member, 700):
        shop = members.start().client.shop
        for c in (shop.a, shop.b):  # The keys lie after the last place of the sample.
            c.insert_many({"_id": n, "scan": os.urandom(200_000)} for n in range(100))
            lines = list(range(100))
            c.insert_many({"lines": lines, "text": os.urandom(1000)} for _ in range(800))
        for _ in range(2):  # Jobs may take 200 MiB of that, and each build needs 160.
            leave_free(member, 420)
            await_measurement(member)

        def build(name):
            options = {"indexes": [INDEX], "docsPerSecond": 50, "wait": False}
            return Job(members, shop.command("createIndexes", name, **options)["jobId"])

        first = build("a")
        first.wait(member, lambda state: state["percent"] >= 70, "its merge")
        first.control("pause")  # It stands for a slow one, so that the order is certain.
        second = build("b")
        second.wait(member, lambda state: "disk space" in state.get("note", ""), "a full disk")
        first.control("resume")
        first.limit(0)
        first.await_phase(member, "done")
        assert "starts again" not in member.log_path.read_text()
