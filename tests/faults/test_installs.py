"""The suite learns of every switch to a copied store, and excuses nothing else as one."""

import shutil
from types import SimpleNamespace

import pytest
from installs import Installs


class Member:
    address = "a:1"

    def __init__(self, directory):
        self.dir = directory
        self.make(1)

    def make(self, generation):
        (self.dir / "store" / f"generation-{generation}").mkdir(parents=True)

    def wipe(self):
        shutil.rmtree(self.dir)


@pytest.fixture
def member(tmp_path):
    return Member(tmp_path / "member")


@pytest.fixture
def notes():
    return []


@pytest.fixture
def installs(member, notes):
    return Installs([member], SimpleNamespace(note=lambda type_, **_: notes.append(type_)))


def test_a_switch_counts_once_though_the_member_died_before_it_said_so(member, installs, notes):
    member.make(2)
    assert installs.count() == [member]
    shutil.rmtree(member.dir / "store" / "generation-1")
    assert installs.count() == []
    assert notes == ["install"]


def test_a_switch_counts_from_its_rename_to_its_end(member, installs):
    (member.dir / "install").mkdir()
    assert installs.count() == []
    member.make(2)
    assert installs.count() == [member]
    (member.dir / "install").rmdir()
    assert installs.count() == [member]
    assert installs.count() == []


def test_a_switch_counts_on_either_side_of_a_wipe(member, installs, notes):
    member.make(10)
    installs.replace_disk(member, member.wipe)
    member.make(1)
    assert installs.count() == []
    member.make(2)
    assert installs.count() == [member]
    assert notes == ["install", "install"]


def test_a_restored_or_discarded_store_is_no_switch(member, installs, notes):
    installs.replace_disk(member, lambda: member.make(5))
    installs.count()
    member.wipe()
    member.make(1)
    installs.count()
    assert notes == []
