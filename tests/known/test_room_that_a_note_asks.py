"""A migration that began beside its old copy runs out of room."""

import os
import random
import re

from disks.test_large_writes_on_small_disks import await_measurement
from job_tools import Job, make_leader
from known_bugs import known_bug
from migrations.test_full_turn import leave_free
from own_disk import own_disk


def asked_mib(state):
    asks = re.search(r"With (\d+) MiB more", state.get("note", ""))
    return int(asks[1]) if asks else 0


def second_request(members):
    """The MiB that a member asks for after it was given what it first asked for."""
    tight, rng = members.members[2], random.Random(1)
    with own_disk(tight, 3000):
        shop = members.start().client.shop
        make_leader(members, members.members[0])
        shop.c.create_index("products")  # Each of its entries will hold the long firm.
        shop.c.insert_many(
            {"_id": n, "firm": rng.randbytes(450).hex(), "products": rng.sample(range(10**5), 50)}
            for n in range(16_000)
        )
        reply = shop.command("migrate", "c", to=2, clusterBy="firm", docsPerSecond=1)
        job = Job(members, reply["jobId"])
        job.wait(tight, lambda state: state["docsDone"] > 0, "the scan")
        for _ in range(2):  # It gives spare files back.
            leave_free(tight, 400)
            await_measurement(tight)
        job.limit(0)
        first = job.wait(tight, asked_mib, "a full disk")
        filler = tight.dir / "filler"
        os.truncate(filler, filler.stat().st_size - (asked_mib(first) << 20))
        await_measurement(tight)

        def has_ended_or_asks(state):  # The first note can linger.
            moved = state["percent"] > first["percent"] + 5
            return state["phase"] == "done" or (moved and asked_mib(state))

        again = asked_mib(job.wait(tight, has_ended_or_asks, "the end"))
        for member in members.members:
            member.kill()
        return again


@known_bug("KB1745", "the new copy takes the room that was asked for, and counts against a turn")
def test_a_migration_ends_with_the_room_that_its_note_asks_for(make_set):
    for attempt in range(20):  # By chance it can go on in place.
        members = make_set(3, flags=["--cache-mb", 64], start=False, name=f"set{attempt}")
        assert second_request(members) == 0
