"""Directories of earlier commits open, finish their jobs, migrate and give the same answers."""

import tarfile

import bson
import pytest
from harness import wait_until
from old_directories import FIXTURES, FLAGS, answers, notes

INDEXES = {"_id_", "firm_1_total_-1", "tags_1", "any_1", "serial_1", "total_1"}


@pytest.mark.parametrize(
    ("name", "written_in"),
    [
        ("format-1-first-version", 1),
        ("format-2-first-version", 2),
        ("format-2-release-0.1.0", 2),
        ("format-1-release-0.2.0", 1),
        ("format-2-release-0.3.0", 2),
        ("format-1-release-0.3.1", 1),
        ("format-2-release-0.4.0", 2),
        ("format-1-release-0.4.1", 1),
        ("format-2-release-0.5.0", 2),
        ("format-1-release-0.5.1", 1),
        ("format-2-release-0.5.2", 2),
    ],
)
def test_an_old_directory_answers_the_same(make_set, name, written_in):
    replica_set = make_set(1, FLAGS, start=False)
    with tarfile.open(FIXTURES / f"{name}.tar.xz") as archive:
        archive.extractall(replica_set.root, filter="data")
    recorded = bson.decode((replica_set.root / "answers.bson").read_bytes())
    expected = recorded["answers"]
    assert all(expected)
    member = replica_set.start().members[0]
    shop, admin = member.client.shop, member.client.admin

    def check(storage_format):
        wait_until(lambda: not member.jobs(), "the job to end")
        assert shop.command("collStats", "invoices")["storageFormat"] == storage_format
        report = shop.command("validate", "invoices")
        assert report["valid"], report
        assert set(report["keysPerIndex"]) == INDEXES
        assert answers(member) == expected

    assert answers(member) == expected
    assert (member.dir / "UNDERWAY").read_text().startswith("underway directory format 2\n")
    assert (member.dir / "store" / "VERSION").read_text().startswith("underway-store 7\n")
    if "notes" in recorded:
        assert notes(member) == recorded["notes"]
        assert shop.command("validate", "notes")["keysPerIndex"]["rank_1"] == len(recorded["notes"])
        assert "is complete on this member" not in member.log(), "the short build ran again"
    [paused] = member.jobs()
    assert paused["docsDone"] > 0
    admin.command("controlJob", paused["id"], action="limit", docsPerSecond=0)
    admin.command("controlJob", paused["id"], action="resume")
    check(written_in)

    for to in (3 - written_in, written_in):
        shop.command("migrate", "invoices", to=to, **({"clusterBy": "firm"} if to == 2 else {}))
        check(to)
        member.restart()
        replica_set.wait_until_healthy()
        shop, admin = member.client.shop, member.client.admin
        check(to)
