"""An address is no folder, and the manual's recipe for object stores works."""

import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest
from archive_tools import Archive
from harness import BINARY, TIMEOUT, underway

ROOT = Path(__file__).parents[3]
PATH = f"{Path(BINARY).parent}:{ROOT}/build/rclone/bin:{os.environ['PATH']}"


def run_in(folder, *words):
    command = [BINARY, *words]
    return subprocess.run(command, cwd=folder, capture_output=True, text=True, timeout=TIMEOUT)


@pytest.mark.parametrize("address", ["s3://key:secret@bucket/a", "vault:a", "ops@db1:/backups"])
def test_no_command_takes_an_address_for_a_folder(shared_set, tmp_path, address):
    """KB1910"""
    uri, member = ["--uri", shared_set.uri], shared_set.members[0].address
    for words in (
        ["backup", address, *uri],
        ["backup", "here", "--salvage", "there", address],
        ["archive", "run", address, *uri],
        ["archive", "status", address],
        ["archive", "verify", address],
        ["restore", address, "--dir", "here"],
        ["restore", "here", "--dir", address],
        ["serve", "--dir", address, "--set", "a", "--listen", member, "--members", member],
        ["dev", "--dir", address, "--port", member.rpartition(":")[2]],
        ["demo", "--dir", address, "--port", member.rpartition(":")[2]],
    ):
        result = run_in(tmp_path, *words)
        assert result.returncode == 2 and "is an address" in result.stderr, words
        assert "secret" not in result.stderr
    assert not list(tmp_path.iterdir())


def test_a_folder_may_have_a_colon(make_set, tmp_path):
    members = make_set(1)
    (tmp_path / "db1:27017").mkdir()
    for folder in ("monday-13:05:00", "db1:27017/backup", "./s3://bucket"):
        assert run_in(tmp_path, "backup", folder, "--uri", members.uri).returncode == 0
        assert list((tmp_path / folder).iterdir())
    assert run_in(tmp_path, "backup", "s3://other", "--uri", members.uri).returncode == 2


@pytest.mark.skipif(not shutil.which("rclone", path=PATH), reason="needs rclone")
def test_the_recipe_of_the_manual(make_set, tmp_path):
    page = (ROOT / "docs/archives.md").read_text()
    section = page.partition("## Copy to an object store")[2].partition("\n## ")[0]
    configure, save, fetch = re.findall(r"```sh\n(.*?)```", section, re.DOTALL)
    members = make_set(1)
    bucket = tmp_path / "bucket"
    (tmp_path / "archives").mkdir()
    (tmp_path / "rclone.conf").write_text(f"[store]\ntype = alias\nremote = {bucket}\n")
    env = {"PATH": PATH, "RCLONE_CONFIG": f"{tmp_path}/rclone.conf", "UNDERWAY_URI": members.uri}

    def run(script, check=True):
        for line in re.sub(" /(archives|backups)/", rf" {tmp_path}/\1/", script).splitlines():
            shell = ["bash", "-c", line]
            subprocess.run(shell, cwd=tmp_path, env=os.environ | env, check=check, timeout=TIMEOUT)

    run(configure)
    invoices = [{"_id": n, "memo": "confidential"} for n in range(100)]
    with Archive(tmp_path / "archives/shop", members.uri) as archive:
        members.client.shop.c.insert_many(invoices)
        at = archive.reach()
        run(save)
    shutil.rmtree(archive.path)
    archive.path.mkdir()
    run(save.splitlines()[0], check=False)  # A lost disk must not empty the copy.
    stored = [path.read_bytes() for path in bucket.rglob("*") if path.is_file()]
    assert stored and all(each.startswith(b"RCLONE") for each in stored)

    run(fetch)
    for name, flags in (("archives", ["--at", at]), ("backups", [])):
        restored = make_set(1, start=False, name=name + "_restored")
        underway("restore", tmp_path / name / "fetched", "--dir", restored.members[0].dir, *flags)
        assert list(restored.start().client.shop.c.find()) == invoices
