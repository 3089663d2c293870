"""The pause of mirrors, and what they check and copy."""

from known_bugs import known_bug
from mirror_tools import watched_mirror


@known_bug("KB1090", "views have no events, so the pause lists every database")
def test_the_pause_has_no_request_for_each_database(make_set, make_mirror):
    source, target = make_set(1, name="old"), make_set(1, name="new")
    names = {f"firm{number}" for number in range(20)}
    for name in names:
        source.client[name].c.insert_one({})
    in_pause = []

    def before(command):
        if in_pause or "setWriteBlock" in command:
            in_pause.append(command["$db"])

    with watched_mirror(make_mirror, source, target, before) as mirror:
        mirror.finish()
    assert not names <= set(in_pause)
