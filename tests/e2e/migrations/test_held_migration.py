"""A migration's switch must not make a build do its work twice."""

import time

from job_tools import BY_FIRM, Invoices
from replica_tools import preload


def test_a_build_that_waits_for_space_holds_up_a_migration(make_set):
    members = make_set(1)
    [member] = members.members
    invoices = Invoices(members, count=3000)
    migration = invoices.migrate(2)
    migration.await_phase(member, "verify")
    migration.control("pause")
    build = invoices.build(BY_FIRM, rate=1)
    build.wait(member, lambda job: job["docsDone"] > 0, "the build to begin")
    member.stop()
    store = member.dir / "store"
    used = sum(path.stat().st_size for path in store.rglob("*"))
    preload(member, "small_disk")
    # Jobs pause below 192 MiB free, and are discarded below 64.
    member.env |= {"DISK_DIR": str(store), "DISK_BYTES": str(used + (166 << 20))}
    members.start()
    migration.limit(0)
    migration.control("resume")
    held = f"held behind job {build.id}"
    migration.wait(member, lambda job: job.get("note") == held, held)
    for _ in range(50):
        time.sleep(0.1)
        assert invoices.format_on(member) == 1, build.on(member)
