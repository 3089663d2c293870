"""Members that know one another by name."""

from harness import wait_until
from replica_tools import preload, status


def test_a_leader_is_replaced_while_the_name_servers_are_silent(make_set):
    members = make_set(3, start=False)
    silence = members.root / "silence"
    for member in members.members:
        member.address = f"localhost:{member.port}"
        preload(member, "silent_names")
        member.env["SILENT_NAMES"] = str(silence)
    members.start()
    invoices = members.client.shop.invoices
    invoices.insert_one({"_id": 1})
    wait_until(
        lambda: all(peer["health"] for each in members.members for peer in status(each)["members"]),
        "all to hear from one another",
    )
    leader = members.leader()
    silence.touch()
    leader.kill()
    wait_until(lambda: invoices.update_one({"_id": 1}, {"$set": {"paid": True}}), "a write")
    assert invoices.find_one() == {"_id": 1, "paid": True}
