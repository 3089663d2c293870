"""Members remember different arrays in the same index."""

from driver_tools import ready_indexes
from harness import wait_until
from known_bugs import known_bug
from limits.test_old_costly_entries import start_old, upgrade
from queries.test_pages_after_jobs import (
    DRAFT,
    INDEX,
    assert_one_order,
    six_orders,
    turn_around,
    without,
)


@known_bug("KB723", "in its turn in place a member cannot read large fields that a write removes")
def test_members_have_one_order_after_a_build_that_began_in_a_turn(make_set):
    def insert(c):
        c.insert_one({"_id": "draft", "lines": [{"amount": [1, 2], "text": "x" * 2000}]})

    def build_and_delete(c):
        c.database.command("createIndexes", "c", indexes=[INDEX])
        c.delete_one({"_id": "draft"})

    assert_one_order(turn_around(make_set, build_and_delete, before=insert))


@known_bug("KB1690", "marks that differed under release 0.6.0 outlast the upgrade")
def test_members_have_one_order_after_an_upgrade(make_set, release_0_6_0):
    members = start_old(make_set, release_0_6_0, 3)
    c, late = six_orders(members), members.followers()[0]
    c.insert_one(DRAFT)
    without(
        members,
        late,
        lambda: c.database.command("createIndexes", "c", indexes=[INDEX], docsPerSecond=5),
        lambda job: [job.await_phase(member, "done") for member in members.running()],
        lambda: c.delete_one({"_id": "draft"}),
    )
    wait_until(lambda: "amount" in ready_indexes(late.client.shop.c), "the late build")
    assert_one_order(upgrade(members, lambda member: member.stop()))
