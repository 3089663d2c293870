"""Open bugs that make a build do its work twice."""

import time

from harness import wait_until
from job_tools import BY_FIRM, Invoices
from known_bugs import known_bug
from replica_tools import preload


@known_bug("KB433", "a replace that is sent again after its commit builds the index again")
def test_a_replace_that_timed_out_is_joined_when_it_is_sent_again(make_set):
    members = make_set(1)
    shop = members.client.shop
    shop.c.insert_many({"a": i} for i in range(3000))
    shop.c.create_index("a", name="main")
    index = {"key": {"b": 1}, "name": "main"}
    request = {"createIndexes": "c", "indexes": [index], "replace": True, "docsPerSecond": 3000}

    def builds():
        return [job for job in members.leader().jobs(all=True) if job["docsPerSecond"]]

    shop.command(request | {"maxTimeMS": 1000}, check=False)
    wait_until(lambda: builds() and builds()[0]["committed"], "the commit")
    shop.command(request | {"wait": False})
    assert len(builds()) == 1


@known_bug("KB435", "a migration switches while a build waits for disk space, and so restarts it")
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
    # Jobs pause below 256 MiB free, and are discarded below 128.
    member.env |= {"DISK_DIR": str(store), "DISK_BYTES": str(used + (230 << 20))}
    members.start()
    migration.limit(0)
    migration.control("resume")
    for _ in range(600):
        time.sleep(0.1)
        assert invoices.format_on(member) == 1, build.on(member)
