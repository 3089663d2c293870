"""A member returns from a history that the set has given up, and whose terms it has used again."""

import pytest
from harness import underway, wait_until
from job_tools import make_leader
from replica_tools import reconfigure


def write(members, tag, count):
    notes = members.new_client().shop.notes
    for number in range(count):
        name = f"{tag} {number}"
        wait_until(lambda n=name: notes.replace_one({"_id": n}, {"tag": tag}, upsert=True))


def tags(member):
    groups = member.new_client().shop.notes.aggregate([{"$sortByCount": "$tag"}])
    return {group["_id"]: group["count"] for group in groups}


@pytest.mark.parametrize(("undone", "end"), [(20, "stop"), (20, "kill"), (150, "stop")])
def test_a_survivor_of_an_earlier_force_is_added_after_a_second(make_set, undone, end):
    members = make_set(5)
    a, b, c, d, _ = members.members
    write(members, "first", 5)
    members.wait_until_caught_up()
    members.kill_all()

    def force(*survivors):
        for member in survivors:
            member.start()
        wait_until(lambda: reconfigure(survivors[0], survivors, force=True), "the force")

    force(a, c)
    write(members, "undone", undone)
    c.kill()
    getattr(a, end)()
    force(b, d)
    write(members, "kept", 60)
    a.start()
    underway("member", "add", a.address, "--uri", members.uri)
    a.wait_until_serving()
    make_leader(members, a)
    assert tags(a) == {"first": 5, "kept": 60}

    reader = make_set(1, start=False)
    saved = a.dir / "damaged" / "left-out.other-history"
    underway("restore", saved, "--dir", reader.members[0].dir)
    assert tags(reader.start().members[0]) == {"first": 5, "undone": undone}
