"""The checker of streams can fail: each case doctors a leg that passes as it stands."""

import pytest
from test_check import Script, invoice


def change(kind, id_, **fields):
    return {"operationType": kind, "ns": {"coll": "c"}, "documentKey": {"_id": id_}} | fields


def update(id_, fields):
    description = {"updatedFields": fields, "removedFields": [], "truncatedArrays": []}
    return change("update", id_, updateDescription=description)


# The first seven are the script's writes, at the times 101 to 107.
CHANGES = {
    "a": change("insert", 0, fullDocument=invoice(0)),
    "b": change("insert", 1, fullDocument=invoice(1)),
    "c": update(0, {"stamp": 2, "total": 11}),
    "d": update(0, {"stamp": 3}),
    "e": change("insert", "l", fullDocument={"_id": "l", "serial": "l", "tokens": [7]}),
    "f": update("l", {"tokens.1": 8}),
    "g": change("delete", 1),
    "C": change("replace", 0, fullDocument=invoice(0, 2, total=11)),
    "w": update(0, {"stamp": 2}),
    "x": update("l", {"tokens.2": 9}),
    "y": change("insert", "other", fullDocument={"_id": "other"}),
    "z": change("replace", 1, fullDocument=invoice(1)),
}


def broken(letters, since=101, reached=108, tokens=range(10)):
    script = Script()
    script.update(0, stamp=2, total=11)
    script.update(0, stamp=3)
    script.append(7)
    script.append(8)
    script.write(1, {"delete": "c", "deletes": [{"q": {"_id": 1}}]})
    changes = [CHANGES[letter] | {"token": tokens[i]} for i, letter in enumerate(letters)]
    for step in (changes[:3], changes[3:]):
        script.add("changes", leg="first", changes=step, since=since, reached=reached)
    return script.broken()


@pytest.mark.parametrize(
    ("letters", "since", "reached"),
    [("abcdefg", 101, 108), ("abCdefg", 101, 108), ("defg", 104, 108), ("abc", 101, 104)],
)
def test_a_leg_may_begin_and_end_anywhere(letters, since, reached):
    assert broken(letters, since, reached) == set()


@pytest.mark.parametrize(
    "letters",
    [
        pytest.param("acdefg", id="the first of a book is missing"),
        pytest.param("abdefg", id="an update is missing"),
        pytest.param("abcdeg", id="an append is missing"),
        pytest.param("abcdef", id="the last is missing"),
        pytest.param("", id="all are missing"),
        pytest.param("abccdefg", id="repeated at a resume"),
        pytest.param("abdcefg", id="out of order"),
        pytest.param("abwdefg", id="a field is left out"),
        pytest.param("abcdefxg", id="never committed"),
        pytest.param("abcdefgy", id="never sent"),
        pytest.param("azcdefg", id="of another type"),
    ],
)
def test_a_wrong_event_is_caught(letters):
    assert broken(letters) == {"stream"}


def test_an_event_from_before_the_start_is_caught():
    assert broken("cdefg", since=104) == {"stream"}


def test_tokens_must_rise():
    assert broken("abcdefg", tokens=[1, 0, 2, 3, 4, 5, 6]) == {"stream order"}
