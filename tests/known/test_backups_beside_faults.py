"""Backups, archives and restores that one faulty disk or unfinished request spoils."""

from harness import underway, wait_until
from known_bugs import known_bug
from replica_tools import unfinished_output


@known_bug("KB1337", "a restored set takes an unfinished $out for one of its own term")
def test_a_restored_set_drops_an_unfinished_output(make_set, tmp_path):
    members = make_set(1)
    for term in range(1, 6):  # Whichever the restored set begins with.
        unfinished_output(members.client.shop, term)
    unfinished_output(members.client.zoo, 0)  # The last that a leader drops.
    underway("backup", tmp_path / "saved", "--uri", members.uri)
    restored = make_set(1, start=False, name="restored")
    underway("restore", tmp_path / "saved", "--dir", restored.members[0].dir)
    client = restored.start().client
    wait_until(lambda: not client.zoo.list_collection_names(), "the leader's clean-up")
    assert client.shop.list_collection_names() == []
