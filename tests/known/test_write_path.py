"""Open bugs of the write path."""

import re
import tarfile
from pathlib import Path

from harness import wait_until
from known_bugs import known_bug
from old_directories import FLAGS

# Release 0.3.1, killed just after it inserted {t: 60,000 bytes, a: 1,000 numbers} into shop.c,
# which has four indexes that begin with {t: 1, a: 1}.
OVERSIZED_INSERT = Path(__file__).with_name("oversized-insert-0.3.1.tar.xz")


@known_bug("KB14", "an oversized insert in the log of release 0.3.1 is applied whole")
def test_an_old_logs_oversized_insert_is_applied_in_bounded_memory(make_set):
    members = make_set(1, FLAGS, start=False)
    with tarfile.open(OVERSIZED_INSERT) as archive:
        archive.extractall(members.root, filter="data")
    member = members.start().members[0]
    wait_until(lambda: member.client.shop.c.count_documents({}) == 2, "the log to be replayed")
    status = Path(f"/proc/{member.process.pid}/status").read_text()
    # Its entries take 240 MB. Those of a document that is accepted today take 64 MiB at most.
    assert int(re.search(r"VmHWM:\s+(\d+) kB", status)[1]) >> 10 < 400
