"""Members divide a scan of whole documents, and each can still finish alone."""

import random

from harness import underway, wait_until
from job_tools import Job, make_leader
from replica_tools import FaultyDisk

COUNT = 25_000  # A member that scans alone needs 12 s or more.


def test_a_giver_and_a_taker_are_killed_during_a_transfer(make_set):
    members = make_set(3, start=False)
    disks = [FaultyDisk(member) for member in members.members]
    leader, giver, taker = members.members
    make_leader(members.start(), leader)
    rng = random.Random(1)
    texts = {number: rng.randbytes(100).hex() for number in range(COUNT)}
    notes = members.client.shop.notes
    notes.insert_many(
        {"_id": number, "text": text, "scan": rng.randbytes(3800)} for number, text in texts.items()
    )
    members.wait_until_caught_up()

    def write():
        number, text = rng.randrange(COUNT), rng.randbytes(100).hex()
        wait_until(lambda: notes.update_one({"_id": number}, {"$set": {"text": text}}), "a write")
        texts[number] = text

    def taken(member):
        write()
        listed = member.client.admin.command("listJobs", all=True, explain=job.id)["jobs"]
        return sum(each["shared"]["docsTaken"] for each in listed if each["id"] == job.id)

    def is_fetching():
        names = [path.name for path in taker.dir.glob("store/*/files/*.run.tmp")]
        return any(list(giver.dir.glob(f"store/*/files/{name[:-4]}")) for name in names)

    # Nobody can end its merge, and so withdraw its runs. The taker can finish no run's file.
    for disk, held in zip(disks, ("/table-", "/table-", ".run.tmp"), strict=True):
        disk.rule.write_text(f"drip .sst\nhang {held}")
    index = {"name": "by_text", "key": {"text": 1}}
    reply = members.client.shop.command("createIndexes", "notes", indexes=[index], wait=False)
    job = Job(members, reply["jobId"])
    wait_until(lambda: write() or is_fetching(), "a transfer that cannot end")
    wait_until(lambda: taken(leader) > 0, "a run that the leader has taken")
    members.kill_together([giver, taker])
    for disk in disks:
        disk.heal()
    members.start()
    for member in members.members:
        job.wait(member, lambda now: write() or now["phase"] == "done", "the end")

    members.wait_until_caught_up()
    for member in members.members:
        assert member.client.shop.command("validate", "notes")["valid"]
        found = member.client.shop.notes.find({}, {"text": 1, "_id": 0}).hint("by_text")
        assert [each["text"] for each in found] == sorted(texts.values())
        wait_until(lambda m=member: not list(m.dir.glob("store/*/files/*.run*")), "no runs")
    explained = underway("jobs", "explain", job.id, "--uri", members.uri).stdout
    assert f"{leader.address} took the entries of " in explained
