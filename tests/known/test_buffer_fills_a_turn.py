"""Writes during a turn in place fill the member's disk."""

import os

from disks.test_large_writes_on_small_disks import await_measurement
from harness import wait_until
from job_tools import Invoices
from known_bugs import known_bug
from migrations.test_full_turn import leave_free
from migrations.test_migration_in_place import serves
from migrations.test_service_during_a_turn import await_release
from own_disk import own_disk
from pymongo import ReplaceOne


def replace_all_during_a_turn(members, free_mib, times, patience=120):
    tight = members.members[2]
    with own_disk(tight, 600):
        invoices = Invoices(members.start(), count=600)
        ids = list(invoices.model)

        def replace_all():
            for part in range(20):
                batch = [ReplaceOne({"_id": n}, {"a": os.urandom(100_000)}) for n in ids[part::20]]
                wait_until(lambda batch=batch: invoices.collection.bulk_write(batch), "a batch")

        replace_all()
        members.wait_until_caught_up()
        for _ in range(2):  # It gives spare files back. Then a turn fits, but no second copy.
            leave_free(tight, 265)
            await_measurement(tight)
        job = invoices.migrate(2, rate=1)
        await_release([tight], job)
        if "in place, for lack of room" not in tight.log():
            raise RuntimeError("the member migrates beside its old copy")
        leave_free(tight, free_mib)
        for _ in range(times):
            replace_all()
        job.limit(0)
        wait_until(lambda: serves(tight), "it to serve again", timeout=patience)
        members.wait_until_caught_up()
        assert tight.client.shop.command("validate", "invoices")["valid"]


@known_bug("KB826", "the buffer of a turn fills the disk")
def test_a_turn_ends_if_every_document_is_replaced_meanwhile(make_set):
    members = make_set(3, flags=["--cache-mb", 64, "--log-retention-mb", 100], start=False)
    # The filler stands for the earlier writes of a long turn.
    replace_all_during_a_turn(members, free_mib=10, times=2, patience=20)


@known_bug("KB826", "the buffer of a turn fills the disk, though the others keep the log")
def test_a_turn_ends_beside_logs_of_the_default_size(make_set):
    members = make_set(3, flags=["--cache-mb", 64], start=False)
    replace_all_during_a_turn(members, free_mib=20, times=3, patience=20)
