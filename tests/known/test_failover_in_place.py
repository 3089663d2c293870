"""The leader dies while another member migrates in place."""

from harness import wait_until
from known_bugs import known_bug
from migrations.test_service_during_a_turn import pause_a_turn, tight_and_faulty
from replica_tools import SHORT_RETENTION, outrun_retention


@known_bug("KB827", "a member that needs a copy gets none from one that migrates in place")
def test_writes_go_on_beside_a_member_that_needs_a_copy(make_set):
    members = make_set(3, flags=SHORT_RETENTION, start=False)
    disks = {member: tight_and_faulty(member) for member in members.members}
    _, aside, leader, whole = pause_a_turn(members.start())
    whole.kill()
    outrun_retention(members)
    disks[aside].fail("hang", "store/generation-1/files")  # The turn lasts, as a large one would.
    leader.kill()
    whole.start()
    notes = members.new_client(timeoutMS=1000).shop.notes
    wait_until(lambda: notes.insert_one({}), "a write", timeout=8)
