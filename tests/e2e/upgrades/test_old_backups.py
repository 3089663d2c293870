"""Backups of earlier releases found new sets, which finish their jobs and give the same answers."""

import tarfile

import bson
import pytest
from harness import underway
from job_tools import Job
from old_directories import FIXTURES, answers, notes


@pytest.mark.parametrize("name", ["format-1-release-0.5.2-backup", "format-2-release-0.5.2-backup"])
def test_an_old_backup_answers_the_same(make_set, tmp_path, name):
    with tarfile.open(FIXTURES / f"{name}.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    recorded = bson.decode((tmp_path / "answers.bson").read_bytes())
    assert all(recorded["answers"]) and recorded["notes"]
    members = make_set(3, start=False)
    for member in members.members[:2]:  # The third copies them.
        underway("restore", tmp_path / "backup", "--dir", member.dir)
    members.start()

    def check():
        for member in members.members:
            assert answers(member) == recorded["answers"]
            assert notes(member) == recorded["notes"]

    check()
    [paused] = members.leader().jobs()
    build = Job(members, paused["id"])
    build.control("resume")
    build.await_end()
    check()
    for member in members.members:
        report = member.client.shop.command("validate", "invoices")
        assert report["valid"] and len(report["keysPerIndex"]) == 6, report
