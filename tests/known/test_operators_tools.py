"""Backups, repairs and commands that do not keep their promises."""

from harness import underway
from known_bugs import known_bug


@known_bug("KB1377", "update accepts a pipeline whose second run changes documents again")
def test_a_second_run_of_an_update_changes_nothing(shared_set, db):
    db.c.insert_many([{"discount": 5}, {}])
    words = [
        '{"discount.amount": {"$exists": false}}',
        '[{"$set": {"discount.amount": "$discount"}}]',
    ]
    states = []
    for _ in range(2):
        underway("update", db.c.full_name, *words, "--uri", shared_set.uri, check=False)
        states.append(list(db.c.find()))
    assert states[0] == states[1]
