"""Many write blocks on many collections take little memory."""

import re
from pathlib import Path

import pytest
from harness import BINARY


@pytest.mark.skipif("san/" in BINARY, reason="a sanitizer has its own allocator")
def test_collections_share_their_parsed_blocks(make_set):
    members = make_set(1)
    for firm in range(500):
        scope = {"where": {"firm": f"{firm:900}"}}
        members.client.admin.command("setWriteBlock", {"name": str(firm), "scope": scope})

    def resident_mib():
        status = Path(f"/proc/{members.members[0].process.pid}/status").read_text()
        return int(re.search(r"VmRSS:\s+(\d+) kB", status)[1]) >> 10

    before = resident_mib()
    for number in range(500):
        members.client.shop[f"c{number}"].insert_one({})
    assert resident_mib() - before < 150
