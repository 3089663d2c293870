"""Pinned snapshots last as long as they are promised to."""


def test_many_pins_in_a_minute_are_all_readable(shared_set, db):
    db.c.insert_one({})
    positions = [db.command("pinSnapshot")["position"] for _ in range(20)]
    for member in shared_set.members:
        own = member.client[db.name]
        assert all(own.command("count", "c", atPosition=each)["n"] == 1 for each in positions)


def test_a_new_session_does_not_take_a_pin_that_its_member_applied_late(shared_set, db):
    def snapshot_time(member):
        find = {"find": "c", "readConcern": {"level": "snapshot"}}
        return member.client[db.name].command(find)["cursor"]["atClusterTime"]

    leader, late = shared_set.leader(), shared_set.followers()[0]
    late.stop()
    of_unknown_age = snapshot_time(leader)
    shared_set.start()
    assert snapshot_time(late) > of_unknown_age
