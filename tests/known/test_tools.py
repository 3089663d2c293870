"""Known issues of what the operator is shown, and of the tests themselves."""

from job_tools import Invoices
from known_bugs import known_bug


@known_bug("KB20", "a migration's percent stands still while it compares the copies")
def test_a_migrations_percent_moves_while_it_verifies(make_set):
    members = make_set(1)
    (member,) = members.members
    job = Invoices(members, count=4000).migrate(2, rate=2000)
    seen = []

    def has_ended(listed):
        if listed["phase"] == "verify":
            seen.append(listed["percent"])
        return listed["phase"] == "done"

    job.wait(member, has_ended, "the end")
    assert seen and max(seen) - min(seen) >= 1, seen
