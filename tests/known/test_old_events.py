"""Streams fail at events for which the log, or a token, says too little."""

from harness import BINARY, wait_until
from known_bugs import known_bug, outcome
from streams.test_large_events import SPLIT, fragments_of_an_update, next_after
from streams.test_large_transactions import commit_and_lose_early_entries


def old_set(make_set, binary):
    members = make_set(1, start=False)
    members.members[0].binary = binary
    wait_until(lambda: members.start().client.shop.c.watch().close() is None, "set version 7")
    return members


def upgrade(members):
    members.members[0].stop()
    members.members[0].binary = BINARY
    return members.start().client.shop


@known_bug("KB1573", "release 0.6.0's token does not say that its fragment was the last")
def test_a_stream_goes_on_after_an_old_last_fragment(make_set, release_0_6_0):
    members = old_set(make_set, release_0_6_0)
    members.client.shop.c.insert_one({"_id": 1, "body": ""})
    _, last = fragments_of_an_update(members.client.shop, SPLIT, 2)
    db = upgrade(members)
    db.c.delete_one({})
    assert outcome(lambda: next_after(db, SPLIT, last)["operationType"]) == "delete"


@known_bug("KB1338", "release 0.6.0 logged a description that no expanded event can hold")
def test_an_old_update_of_very_many_fields_reaches_a_stream(make_set, release_0_6_0):
    members = old_set(make_set, release_0_6_0)
    names = [str(number) for number in range(350_000)]
    db = members.client.shop
    db.c.insert_one({"by": dict.fromkeys(names, 0)})
    with db.c.watch() as stream:
        before = stream.resume_token
    db.c.update_one({}, {"$set": {f"by.{name}": 1 for name in names}})
    db = upgrade(members)

    def kind():
        with db.c.watch(SPLIT, show_expanded_events=True, resume_after=before) as stream:
            return stream.next()["operationType"]

    assert outcome(kind) in ("update", "replace")


@known_bug("KB1571", "the log is held only two minutes for a large transaction's events")
def test_a_stream_gives_a_large_transaction_whose_commit_is_still_in_the_log(make_set):
    shop, token = commit_and_lose_early_entries(make_set, "scans")
    assert outcome(lambda: shop.scans.watch(resume_after=token).next()["ns"]["coll"]) == "scans"
