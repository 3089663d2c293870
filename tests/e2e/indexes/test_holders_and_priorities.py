"""Indexes stay on the members that need them, whatever the members' priorities and votes."""

from harness import wait_until
from job_tools import BY_SERIAL, Invoices
from refusals import refused
from replication.test_placement import member_command, place


def test_a_late_member_copies_a_unique_index_that_no_other_successor_has(make_set):
    members = make_set(3)
    leader, (passive, late) = members.leader(), members.followers()
    member_command(members, "set", passive, "--priority", "0")
    invoices = Invoices(members, count=2000)
    invoices.commit_without(late, BY_SERIAL)
    wait_until(lambda: invoices.index_names(late) == {"by_serial"}, "the index")
    leader.kill()
    invoices.write_batch()
    invoices.check(BY_SERIAL)


def test_no_priority_is_taken_from_a_needed_holder_of_a_unique_index(make_set):
    members = make_set(3)
    Invoices(members, count=2000).commit_without(members.followers()[0], BY_SERIAL)
    with refused(naming="unique index"):
        place(members, {members.leader(): {"priority": 0}})
