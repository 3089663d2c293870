"""A release whose library makes other keys builds the indexes that use it again."""

import re
from pathlib import Path

import pytest
from harness import BINARY, wait_until
from job_tools import BY_FIRM, Invoices
from pymongo import IndexModel
from refusals import refused

CASELESS = {"locale": "en", "strength": 2}
BY_SERIAL = IndexModel("serial", name="by_serial", unique=True, collation=CASELESS)


@pytest.fixture(scope="module")
def other_release(tmp_path_factory):
    """This binary, but for the version that it gives its ICU."""
    program, count = re.subn(rb"ICU \d\d(\.\d rules)", rb"ICU 00\1", Path(BINARY).read_bytes())
    assert count > 0
    path = tmp_path_factory.mktemp("release") / "underway"
    path.write_bytes(program)
    path.chmod(0o755)
    yield str(path)
    path.unlink()


def test_ready_and_unfinished_indexes_are_built_again(make_set, other_release):
    members = make_set(1)
    member, shop = members.members[0], members.client.shop
    shop.create_collection("names", collation=CASELESS).insert_one({"_id": "a"})
    ready, building, migrating = (Invoices(members, name, 1000) for name in "rbm")
    for invoices in (ready, migrating):
        invoices.collection.create_indexes([BY_SERIAL, BY_FIRM])
    jobs = [building.build(BY_SERIAL, BY_FIRM, rate=1), migrating.migrate(2, rate=1)]
    for job in jobs:
        job.await_phase(member, "scan")
    member.stop()  # After a kill, the indexes might be only in the log.
    members.start()
    assert "built again" not in member.log()

    member.stop()
    member.binary = other_release
    members.start()
    for job in jobs:
        job.await_end()
    for invoices in (ready, building, migrating):
        invoices.write_batch()
        invoices.check(BY_SERIAL, BY_FIRM)
        with refused(11000):
            invoices.collection.insert_one({"serial": f"NO-{min(invoices.model)}"})
    wait_until(lambda: not shop.command("collStats", "names")["indexBuilds"])
    with refused(11000):
        shop.names.insert_one({"_id": "A"})
    again = set(re.findall(r"the index (\S+) of shop.(\S+) was made with ICU", member.log()))
    assert again == {("_id_", "names"), *(("by_serial", name) for name in "rbm")}
