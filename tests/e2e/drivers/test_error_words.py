"""Drivers and their suites know some errors by MongoDB's words and names."""

from refusals import refused


def test_unknown_stages_and_modifiers_have_mongodbs_words(db):
    with refused(40324, "Unrecognized pipeline stage name: '$none'"):
        db.c.aggregate([{"$none": {}}])
    with refused(9, "Unknown modifier: $none"):
        db.c.update_one({}, {"$none": {}})


def test_errors_of_the_stable_api_have_their_names(db):
    with refused(323, "command distinct is not in API Version 1") as strict:
        db.command("distinct", "c", key="a", apiVersion="1", apiStrict=True)
    with refused(322) as version:
        db.command("ping", apiVersion="2")
    assert strict.value.details["codeName"] == "APIStrictError"
    assert version.value.details["codeName"] == "APIVersionError"
