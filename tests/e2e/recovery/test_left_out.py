"""A member that a forced set left out is added again."""

import struct

import pytest
from harness import underway, wait_until
from replica_tools import reconfigure


# After a stop its store holds the lost writes, and after a kill only its log does.
@pytest.mark.parametrize("end", ["stop", "kill"])
def test_it_saves_the_writes_that_the_set_lacks(make_set, end):
    members = make_set(3)
    leader, (survivor, other) = members.leader(), members.followers()
    survivor.kill()
    members.client.shop.invoices.insert_one({"_id": "lost"})
    other.kill()
    getattr(leader, end)()
    survivor.start()
    reconfigure(survivor, [survivor], force=True)

    leader.start()
    wait_until(lambda: reconfigure(survivor, [survivor, leader]), "the addition")
    leader.wait_until_serving()
    assert leader.client.shop.invoices.count_documents({}) == 0
    assert "forced without this member, and lacks" in leader.log()
    assert not (survivor.dir / "damaged").exists()

    restored = make_set(1, start=False)
    underway("restore", leader.dir / "damaged" / "left-out", "--dir", restored.members[0].dir)
    assert restored.start().client.shop.invoices.distinct("_id") == ["lost"]


@pytest.mark.parametrize("damage", ["a flipped bit", "a lost file"])
def test_a_damaged_log_in_that_folder_is_not_restored(make_set, damage):
    members = make_set(3)
    leader, (survivor, other) = members.leader(), members.followers()
    survivor.kill()
    members.client.shop.invoices.insert_one({"_id": 1, "total": 1000})
    members.kill_together([leader, other])
    survivor.start()
    reconfigure(survivor, [survivor], force=True)
    leader.start()
    wait_until(lambda: reconfigure(survivor, [survivor, leader]), "the addition")
    leader.wait_until_serving()

    folder = leader.dir / "damaged" / "left-out"
    right, wrong = (b"total\0" + struct.pack("<i", total) for total in (1000, 1001))
    [path, *_] = (each for each in folder.glob("store/*/*") if right in each.read_bytes())
    path.write_bytes(path.read_bytes().replace(right, wrong))
    if damage == "a lost file":
        path.unlink()
    restored = make_set(1, start=False)
    result = underway("restore", folder, "--dir", restored.members[0].dir, check=False)
    assert result.returncode == 1
    assert "is damaged" in result.stderr
