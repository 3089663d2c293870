"""A command does what was typed, or nothing."""

import json
import os
import subprocess

import pytest
from bson import DBRef, Decimal128
from harness import BINARY, TIMEOUT, underway, wait_until

INVOICE = {"_id": 1, "vat": Decimal128("0.16"), "number": "ac"}


@pytest.mark.parametrize(
    "arguments",
    [
        ["update", "{}", '{"$set": {"vat": {"$numberDecimal": "0,19"}}}'],
        ["update", "{}", '{"$set": {"vat": 1}}, "upsert": true'],
        ["delete", "[]"],
        ["delete", '{"vat": {"$ne": {"$numberdecimal": "0.16"}}}'],
        ["delete", '{"$or": [{"vat": {"$not": {"$in": [{"$decimal": "0.16"}]}}}]}'],
        [
            "delete",
            '{"$nor": [{"$jsonSchema": {"properties": {"_id": {"enum": [{"$int": "1"}]}}}}]}',
        ],
        ["update", "{}", '{"$set": {"vat": {"rate": {"$numberdecimal": "0.19"}}}}'],
        ["update", "{}", '{"$addToSet": {"ids": {"$each": [{"$objectId": "0"}]}}}'],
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


def test_a_schema_with_types_and_a_property_named_enum_passes(shared_set, db):
    """KB1565"""
    db.c.insert_many([INVOICE, {"_id": 2}])
    properties = {"_id": {"enum": [{"$numberInt": "2"}]}, "enum": {"properties": {"$a": {}}}}
    matching = json.dumps({"$jsonSchema": {"properties": properties}})
    underway("delete", db.c.full_name, matching, "--uri", shared_set.uri)
    assert list(db.c.find()) == [INVOICE]


def test_a_full_standard_error_changes_no_outcome(shared_set, db, tmp_path):
    """KB1566"""
    db.c.insert_one(INVOICE)

    def exit_code(*arguments):
        with open("/dev/full", "w") as full:
            line = [BINARY, *arguments, "--uri", shared_set.uri]
            return subprocess.run(line, stderr=full, timeout=TIMEOUT).returncode

    assert exit_code("backup", tmp_path / "backup") == 0
    assert exit_code("delete", db.c.full_name, '{"$unknown": 1}') == 1
    assert exit_code("delete", db.c.full_name, "[]") == 2


def test_no_file_or_socket_takes_the_place_of_a_closed_standard_stream(make_set):
    """KB1642"""
    [member] = make_set(1, start=False).members
    line = ["sh", "-c", 'exec "$@" <&- >&- 2>&-', "sh", *member.command_line()]
    with subprocess.Popen(line) as process:
        try:
            wait_until(member.hello, "the member")
            assert {os.readlink(f"/proc/{process.pid}/fd/{n}") for n in range(3)} == {"/dev/null"}
        finally:
            process.terminate()


def test_conditions_on_elements_and_references_pass(shared_set, db):
    """KB1494"""
    db.c.insert_one({"_id": 1, "tags": ["ab", "c"], "lines": [{"n": 1}, {"n": 2}], "empty": {}})
    matching = """{"tags": {"$elemMatch": {"$regex": "^a"}}, "empty": {},
                   "lines": {"$all": [{"$elemMatch": {"n": {"$gt": 1}}}]}}"""
    change = """{"$pull": {"lines": {"n": {"$lt": 2}}}, "$addToSet": {"tags": {"$each": ["d"]}},
                 "$set": {"firm": {"$ref": "firms", "$id": 7}}}"""
    underway("update", db.c.full_name, matching, change, "--uri", shared_set.uri)
    assert db.c.find_one({}, {"_id": 0, "empty": 0}) == {
        "tags": ["ab", "c", "d"],
        "lines": [{"n": 2}],
        "firm": DBRef("firms", 7),
    }


@pytest.mark.parametrize(
    "arguments",
    [
        ["delete", "invoices", "{}"],
        ["index", "create", "shop.$c", "firm"],
        ["index", "list", "shop."],
        ["index", "verify", "my shop"],
        ["migrate", ".c", "--to", "1"],
        ["index", "drop", "shop.c"],
    ],
)
def test_a_bad_name_or_a_missing_argument_is_a_wrong_command_line(shared_set, arguments):
    result = underway(*arguments, "--json", "--uri", shared_set.uri, check=False)
    assert result.returncode == 2 and not json.loads(result.stdout)["ok"]


@pytest.mark.parametrize(
    ("source", "code"), [("$discount", 2), ("$$ROOT.discount", 2), ("$discount.old", 0)]
)
def test_a_pipeline_cannot_read_the_parent_that_it_creates(shared_set, db, source, code):
    """KB1377"""
    db.c.insert_many([{"discount": 5}, {}])
    words = [
        '{"discount.amount": {"$exists": false}}',
        json.dumps([{"$set": {"discount.amount": source}}]),
    ]
    states = []
    for _ in range(2):
        result = underway("update", db.c.full_name, *words, "--uri", shared_set.uri, check=False)
        assert result.returncode == code
        states.append(list(db.c.find()))
    assert states[0] == states[1]


def test_one_password_from_a_pipe_serves_a_fleet(make_set, tmp_path):
    sets = [make_set(1), make_set(1)]
    for each in sets:
        each.client.admin.command("createUser", "ops", pwd="secret-word", roles=["admin"])
    (tmp_path / "sets").write_text("\n".join(each.uri.replace("//", "//ops@") for each in sets))
    command = [BINARY, "fleet", "status", "--sets", tmp_path / "sets"]
    command += ["--password-file", "/dev/stdin"]
    result = subprocess.run(command, input=b"secret-word\n", capture_output=True, timeout=TIMEOUT)
    assert result.returncode == 0, result.stderr
