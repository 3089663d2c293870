"""Open bugs of the write path."""

import contextlib
import re
import tarfile
from pathlib import Path

from harness import wait_until
from known_bugs import known_bug
from old_directories import FIXTURES, FLAGS
from pymongo.errors import WriteError


def peak_mib(member):
    status = Path(f"/proc/{member.process.pid}/status").read_text()
    return int(re.search(r"VmHWM:\s+(\d+) kB", status)[1]) >> 10


@known_bug("KB14", "in a format 2 copy of the first release, each entry repeats a long cluster key")
def test_a_long_cluster_value_is_bounded_in_a_copy_of_the_first_release(make_set):
    members = make_set(1, FLAGS, start=False)
    with tarfile.open(FIXTURES / "format-2-first-version.tar.xz") as archive:
        archive.extractall(members.root, filter="data")
    member = members.start().members[0]
    invoices = member.client.shop.invoices
    wait_until(lambda: invoices.insert_one({"serial": "short"}), "a write")
    before = peak_mib(member)
    with contextlib.suppress(WriteError):  # Its entries would take 300 MB, of the 64 MiB allowed.
        invoices.insert_one({"serial": "long", "firm": "x" * 100_000, "tags": list(range(3000))})
    assert peak_mib(member) - before < 200
