"""The followers run release 0.6.0, and have room for writes but not for one build."""

import contextlib

from job_tools import make_leader
from known_bugs import known_bug, outcome
from own_disk import OUT_OF_DISK_SPACE, own_disk


@known_bug("KB1686", "members of 0.6.0 do not report that a build waits for disk space")
def test_an_out_fails_if_no_majority_has_room_for_its_indexes(make_set, release_0_6_0):
    members = make_set(3, start=False)
    leader, *followers = members.members
    with contextlib.ExitStack() as disks:
        for follower in followers:
            follower.binary = release_0_6_0
            disks.enter_context(own_disk(follower, 560))
        shop = members.start().client.shop
        make_leader(members, leader)
        shop.t.create_index([("text", 1), ("lines", 1)])
        shop.c.insert_many({"text": "x" * 1000, "lines": list(range(500))} for _ in range(400))
        # It should fail once they have lacked the room for 10 s.
        ended = outcome(lambda: shop.c.aggregate([{"$out": "t"}], maxTimeMS=25_000))
        assert ended == f"error {OUT_OF_DISK_SPACE}"
