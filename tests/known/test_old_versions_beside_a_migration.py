"""Dead data beside a migration, on a disk without room for three more stores."""

from disks.test_dead_data_beside_jobs import shrink_beside_a_migration
from harness import wait_until
from known_bugs import known_bug
from own_disk import table_bytes


@known_bug("KB1142", "old versions pass their stated share while a migration runs on a small disk")
def test_old_versions_are_freed_beside_a_migration_on_a_small_disk(make_set, tmp_path):
    for _ in range(6):  # An ordinary compaction can free them by chance.
        member = shrink_beside_a_migration(make_set, tmp_path, 600)
        # A member looks at least every 15 s.
        wait_until(lambda m=member: table_bytes(m) < 40 << 20, "the space of the scans", timeout=20)
        member.kill()
