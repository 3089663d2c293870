"""Events that must be split."""

from known_bugs import known_bug, outcome

SPLIT = [{"$changeStreamSplitLargeEvent": {}}]


@known_bug("KB1326", "a split event loses its later fragments at a resume")
def test_a_resume_gives_the_rest_of_a_split_event_or_fails(db):
    db.c.insert_one({"_id": 1, "body": ""})
    with db.c.watch(SPLIT, "updateLookup") as stream:
        db.c.update_one({}, {"$set": {"body": "x" * (9 << 20)}})
        first = stream.next()
    db.c.delete_one({})

    def resume():
        with db.c.watch(SPLIT, "updateLookup", resume_after=first["_id"]) as stream:
            return stream.next().get("splitEvent")

    assert outcome(resume) in (first["splitEvent"] | {"fragment": 2}, "error 280")


@known_bug("KB1338", "an expanded update of very many fields cannot be split")
def test_an_update_of_very_many_fields_reaches_a_stream(db):
    names = [str(number) for number in range(350_000)]
    db.c.insert_one({"by": dict.fromkeys(names, 0)})
    with db.c.watch(SPLIT, show_expanded_events=True) as stream:
        db.c.update_one({}, {"$set": {f"by.{name}": 1 for name in names}})
        assert outcome(lambda: stream.next()["operationType"]) == "update"
