"""`underway firm move` and `underway firm where`."""

import json
import subprocess

import pytest
from harness import BINARY, underway, wait_until
from refusals import refused

KEYS = ("--key", "shop.counters=_id", "--leave", "shop.rates")


class Firms:
    def __init__(self, make_set, path):
        self.sets = [make_set(1, name=name) for name in ("old", "new", "other")]
        self.old, self.new, self.other = (each.client.shop for each in self.sets)
        for db, firms in ((self.old, [1, 2, 3]), (self.new, [4]), (self.other, ["acme"])):
            db.invoices.create_index("firm")
            for firm in firms:
                db.invoices.insert_many({"firm": firm} for _ in range(300))
                db.counters.insert_one({"_id": firm, "last": 300})
            db.rates.insert_one({"_id": "EUR"})
        path.write_text("\n".join(each.uri for each in self.sets))
        self.flags = ("--sets", path, "--json")

    def run(self, *words, code=0):
        result = underway("firm", *words, *self.flags, check=False)
        assert result.returncode == code, result.stdout + result.stderr
        return json.loads(result.stdout)

    def stored(self, db):
        return db.command("collStats", "invoices")["count"]


@pytest.fixture
def firms(make_set, tmp_path):
    return Firms(make_set, tmp_path / "sets.txt")


def test_firms_move_with_their_counters_and_can_return(firms):
    assert [firms.run("where", firm)["set"] for firm in (1, 4, "acme")] == ["old", "new", "other"]
    firms.run("where", '"1"', code=1)
    # Nothing moves while any firm has an obstacle, such as a collection without a key.
    assert "obstacles" in firms.run("move", "1,2", "--to", "new", code=1)["error"]
    assert "no set has" in firms.run("move", "1,9", "--to", "new", *KEYS, code=1)["error"]
    firms.run("move", "1,2", "--to", "new", *KEYS, "--dry-run")
    assert firms.stored(firms.new) == 300

    moved = firms.run("move", "1,2", "--to", "new", *KEYS)["firms"]
    counts = {"shop.counters": 1, "shop.invoices": 300, "shop.rates": 0}
    assert [(each["documents"], each["removed"]) for each in moved] == [(counts, 301)] * 2
    assert [firms.stored(db) for db in (firms.old, firms.new)] == [300, 900]
    with refused(371, "new"):
        firms.old.counters.find_one({"_id": 1})
    found = firms.run("where", 1)
    assert found["set"] == "new" and [each["state"] for each in found["sets"]] == ["left", "owner"]
    assert "from" not in firms.run("move", 1, "--to", "new", *KEYS)["firms"][0]

    firms.new.counters.update_one({"_id": 1}, {"$inc": {"last": 1}})
    firms.run("move", 1, "--to", "old", "--leave", "shop.rates")  # Its old set knows the keys.
    assert firms.old.counters.find_one({"_id": 1})["last"] == 301
    assert firms.run("where", 1)["set"] == "old" and firms.stored(firms.new) == 600


def test_a_killed_move_goes_on_and_a_kept_copy_is_removed_later(firms):
    move = ("move", "2,1", "--to", firms.sets[1].members[0].address, *KEYS)
    slowly = [BINARY, "firm", "move", "1", *move[2:], "--docs-per-second=1", *firms.flags]
    with subprocess.Popen(slowly) as process:
        try:
            wait_until(lambda: len(firms.run("where", 1)["sets"]) == 2, "the copy")
        finally:
            process.kill()
    assert firms.run("where", 1)["set"] == "old"
    assert "is moving to" in firms.run("move", 1, "--to", "other", *KEYS, code=1)["error"]

    # KB2032. The last sign of life is aged, so that the test need not wait.
    records = firms.sets[1].client.admin.underway_mirror
    status = ("mirror", "status", "--to", firms.sets[1].uri)
    records.update_many({"saved": {"$exists": True}}, {"$inc": {"saved": -60_000}})
    result = underway(*status, check=False)
    assert result.returncode == 1 and "is not going" in result.stdout

    assert [each["firm"] for each in firms.run(*move, "--keep")["firms"]] == [1, 2]
    underway(*status)
    assert [firms.stored(db) for db in (firms.old, firms.new)] == [900, 900]
    assert [each["removed"] for each in firms.run(*move)["firms"]] == [301, 301]
    assert firms.stored(firms.old) == 300


def test_tenant_fields_are_keys_and_a_schema_carries_them(firms):
    firms.old.command("collMod", "counters", tenantField="_id")
    schema = firms.flags[1].with_name("schema.json")
    schema.write_text(underway("fleet", "schema", *firms.flags).stdout)
    underway("fleet", "apply", schema, "--soak", 0, *firms.flags)
    [counters] = firms.other.list_collections(filter={"name": "counters"})
    assert counters["info"]["tenantField"] == "_id"
    [moved] = firms.run("move", "acme", "--to", "new", "--leave", "shop.rates")["firms"]
    assert moved["documents"]["shop.counters"] == 1
    schema.write_text(schema.read_text().replace('"tenantField": "_id",', ""))
    underway("fleet", "apply", schema, "--soak", 0, *firms.flags)
    [counters] = firms.other.list_collections(filter={"name": "counters"})
    assert "tenantField" not in counters["info"]
