"""What is left of the bug of a member that returns on an old disk."""

from job_tools import BY_SERIAL, Invoices, make_leader
from known_bugs import known_bug


@known_bug("KB171", "a new leader takes a paused member for a holder of a unique index")
def test_a_majority_of_healthy_members_has_a_unique_index_after_a_late_one_was_paused(make_set):
    members = make_set(5)
    invoices = Invoices(members, count=4000)
    members.wait_until_caught_up()
    first = members.leader()
    second, restored, late, paused = members.followers()
    restored.stop()
    old = restored.copy_dir()
    members.start()
    paused.kill()
    invoices.commit_without(late, BY_SERIAL)
    members.wait_until_healthy()

    paused.pause()
    restored.stop()
    make_leader(members, second if members.leader() is first else first)
    restored.clear_mark()
    restored.restore_dir(old)
    restored.start()
    members.wait_until_caught_up()
    paused.resume()
    members.wait_until_healthy()
    assert sum("by_serial" in invoices.index_names(member) for member in members.members) >= 3
