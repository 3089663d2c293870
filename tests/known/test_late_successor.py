"""The only member that may follow a dead leader has missed a unique build."""

from harness import wait_until
from job_tools import BY_SERIAL, Invoices
from known_bugs import known_bug
from replication.test_placement import place


@known_bug("KB1400", "inserts wait for a late member's build, though a voter has the index")
def test_inserts_go_on_if_the_leader_dies_before_a_late_member_returns(make_set):
    members = make_set(3)
    leader, late, passive = members.members
    wait_until(lambda: place(members, {passive: {"priority": 0}}), "the priority")
    invoices = Invoices(members, count=2000)
    members.wait_until_caught_up()
    late.kill()
    job = wait_until(lambda: invoices.build(BY_SERIAL), "the build to begin")
    for member in (leader, passive):
        job.await_phase(member, "done")
    job.limit(1)  # The late member's build lasts, as a large one would.
    leader.kill()
    late.start()
    wait_until(late.jobs, "the late member to learn of the build")
    collection = members.new_client(timeoutMS=1000).shop.invoices
    wait_until(lambda: collection.insert_one({"serial": "new"}), "an insert", timeout=10)
