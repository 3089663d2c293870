"""Random text searches and writes give MongoDB's answers and scores."""

import pytest
from harness import underway
from mongodb import MongoSet
from text_cases import Case, answer


@pytest.fixture(scope="module")
def sets(make_module_set):
    return make_module_set(1), make_module_set(1, kind=MongoSet)


@pytest.mark.parametrize("seed", range(6))
def test_random_searches_and_writes(sets, seed):
    case = Case(seed)
    ours, theirs = (each.client[f"text_{seed}"] for each in sets)

    def compare(count, sessions=(None, None)):
        for number in range(count):
            command = case.write() if number % 5 == 0 else case.read()
            if sessions[1] and "count" in command:  # MongoDB refuses it in a transaction.
                continue
            expected = answer(theirs, command, sessions[1])
            assert answer(ours, command, sessions[0]) == expected, (case.index, command)

    documents = [case.document(number) for number in range(60)]
    search = {"count": "c", "query": {"$text": {"$search": "cake"}}}
    for db in (ours, theirs):
        db.c.insert_many(documents)
        assert answer(db, search) == 27
        db.command("createIndexes", "c", indexes=[case.index])
    assert ours.c.index_information() == theirs.c.index_information()
    compare(40)
    underway("migrate", f"{ours.name}.c", "--to", "2", "--cluster-by", "n", "--uri", sets[0].uri)
    compare(40)
    with (
        ours.client.start_session() as one,
        theirs.client.start_session() as other,
        one.start_transaction(),
        other.start_transaction(),
    ):
        compare(30, (one, other))
    assert ours.command("validate", "c")["valid"]
