"""The audit log says who did what, and holds no secret."""

import json

from harness import underway
from locked_set import ROOT, make_locked_set, root_uri
from refusals import refused

HOSTILE = 'x"}}\n{"audit":1'


def test_logins_denials_changes_grants_and_backups_are_logged(make_set, tmp_path):
    members = make_locked_set(make_set, tmp_path, 1)
    db = members.client.shop
    db.command("createUser", "clerk", pwd="secret-1", roles=["read"])
    clerk = members.new_client(username="clerk", password="secret-1", authSource="shop").shop
    with refused(13):
        clerk.c.insert_one({"iban": "secret-2"})
    with refused(18):
        members.new_client(username="secret-3", password="secret-4").shop.command("ping")
    db.command("grantRolesToUser", "clerk", roles=["readWrite"])
    clerk.c.create_index("a", name="by_a", partialFilterExpression={"iban": "secret-5"})
    with refused(27):
        clerk.c.drop_index(HOSTILE)
    clerk.command("dropIndexes", "c", index={"a": 1})
    clerk.c.aggregate([{"$out": "totals"}])
    clerk.c.aggregate([{"$merge": {"into": {"db": "shop", "coll": "sums"}}}])
    clerk.c.rename("d")
    clerk.d.find_one({"iban": "secret-6"})
    underway("backup", tmp_path / "backup", "--uri", root_uri(members))

    log = members.members[0].log()
    assert "secret-" not in log
    assert ROOT["password"] not in log
    lines = [line["audit"] for line in map(json.loads, log.splitlines()) if "audit" in line]
    assert all(line["address"].startswith("127.0.0.1:") for line in lines)
    assert "find" not in {line.get("command") for line in lines}
    rest = iter(lines)
    for event, user, fields in [
        ("done", "admin.root", {"command": "createUser", "db": "shop", "target": "clerk"}),
        ("login", "shop.clerk", {}),
        ("denied", "shop.clerk", {"command": "insert", "target": "c"}),
        ("refused", None, {}),
        ("roles", "admin.root", {"target": "shop.clerk", "roles": "read@shop, readWrite@shop"}),
        ("asked", "shop.clerk", {"command": "createIndexes", "indexes": "by_a"}),
        ("done", "shop.clerk", {"command": "createIndexes", "indexes": "by_a"}),
        ("failed", "shop.clerk", {"indexes": HOSTILE, "error": "IndexNotFound"}),
        ("done", "shop.clerk", {"command": "dropIndexes", "indexes": "on a"}),
        ("done", "shop.clerk", {"command": "aggregate", "to": "totals"}),
        ("done", "shop.clerk", {"command": "aggregate", "to": "shop.sums"}),
        ("done", "shop.clerk", {"target": "shop.c", "to": "shop.d"}),
        ("done", "admin.root", {"command": "openCheckpoint"}),
    ]:
        wanted = fields | {"event": event, "user": user}
        assert any({name: line.get(name) for name in wanted} == wanted for line in rest), wanted
