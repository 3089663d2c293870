"""A command does what was typed, or nothing."""

import json
import subprocess

import pytest
from bson import Decimal128
from harness import BINARY, TIMEOUT, underway

INVOICE = {"_id": 1, "vat": Decimal128("0.16"), "number": "ac"}


@pytest.mark.parametrize(
    "arguments",
    [
        ["update", "{}", '{"$set": {"vat": {"$numberDecimal": "0,19"}}}'],
        ["update", "{}", '{"$set": {"vat": 1}}, "upsert": true'],
        ["delete", "[]"],
        ["delete", '{"_id": {"$gte": 18446744073709551617}}'],
        ["delete", '{"_id": {"$gt": 0}, "_id": {"$lt": 5}}'],
    ],
)
def test_malformed_or_ambiguous_json_is_a_wrong_command_line(shared_set, db, arguments):
    db.c.insert_one(INVOICE)
    verb, *rest = arguments
    result = underway(verb, db.c.full_name, *rest, "--json", "--uri", shared_set.uri, check=False)
    assert result.returncode == 2 and "bad JSON" in json.loads(result.stdout)["error"]
    assert list(db.c.find()) == [INVOICE]


def test_operators_that_look_like_extended_json_stay_operators(shared_set, db):
    db.c.insert_many([INVOICE, {"_id": 2, "number": "ab"}])
    matching = '{"number": {"$regex": "^a", "$ne": "ac"}, "_id": {"$type": 16}}'
    underway("delete", db.c.full_name, matching, "--uri", shared_set.uri)
    assert list(db.c.find()) == [INVOICE]


def test_one_password_from_a_pipe_serves_a_fleet(make_set, tmp_path):
    sets = [make_set(1), make_set(1)]
    for each in sets:
        each.client.admin.command("createUser", "ops", pwd="secret-word", roles=["admin"])
    (tmp_path / "sets").write_text("\n".join(each.uri.replace("//", "//ops@") for each in sets))
    command = [BINARY, "fleet", "status", "--sets", tmp_path / "sets"]
    command += ["--password-file", "/dev/stdin"]
    result = subprocess.run(command, input=b"secret-word\n", capture_output=True, timeout=TIMEOUT)
    assert result.returncode == 0, result.stderr
