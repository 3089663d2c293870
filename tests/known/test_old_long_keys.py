"""Release 0.6.0 has built indexes over values of megabytes."""

from harness import BINARY
from known_bugs import known_bug
from limits.test_costly_entries import peak_mib


@known_bug(
    "KB76", "the first and last key of each table that an earlier release built stay in memory"
)
def test_old_indexes_over_long_values_take_little_memory_at_a_start(make_set, release_0_6_0):
    members = make_set(1, start=False)
    [member] = members.members
    member.binary = release_0_6_0
    shop = members.start().client.shop
    shop.c.insert_many({"v": letter * 15_000_000} for letter in "ab")
    shop.command("createIndexes", "c", indexes=[{"key": {"v": 1, f"k{i}": 1}} for i in range(6)])
    member.stop()
    member.binary = BINARY
    members.start()
    # Writes may add 36 MiB of such keys. These alone are 172 MiB, and each is held several times.
    assert peak_mib(member) < 300
