"""A collection that an earlier release made in `config` is dropped for a restore."""

from harness import BINARY
from known_bugs import known_bug, outcome


@known_bug("KB1373", "the name is refused once its collection has been dropped")
def test_a_restore_can_make_the_collection_that_it_dropped(make_set, older):
    members = make_set(1, start=False)
    [member] = members.members
    member.binary = older
    members.start()
    members.client.config.settings.insert_one({"_id": 1})
    member.stop()
    member.binary = BINARY
    members.start()
    settings = members.new_client().config.settings
    outcome(settings.drop)
    outcome(lambda: settings.insert_one({"_id": 1}))
    assert list(settings.find()) == [{"_id": 1}]
