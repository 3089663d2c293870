"""A leader whose own copy of a new index takes longer than the others'."""

from harness import wait_until
from job_tools import BY_FIRM, BY_SERIAL, Invoices, make_leader
from replica_tools import FaultyDisk


def test_it_keeps_serving_and_hands_over_only_once_its_copy_stands_still(make_set):
    members = make_set(3, start=False)
    leader = members.members[0]
    disk = FaultyDisk(leader)
    make_leader(members.start(), leader)
    plain, unique = Invoices(members, "plain", 2000), Invoices(members, "unique", 2000)
    disk.rule.write_text("hang /table-")  # Only a job's own tables have that name.
    jobs = [plain.build(BY_FIRM, rate=0), unique.build(BY_SERIAL, rate=0)]
    jobs[0].wait(leader, lambda now: now["committed"], "the commit")
    jobs[1].wait(leader, lambda now: now["missingVotes"] == [leader.address], "the votes")
    with plain, unique:
        listed = leader.new_client(readPreference="primary").shop.plain.index_information()
        assert set(listed) == {"_id_"}
        assert members.leader() is leader
        wait_until(lambda: members.leader() is not leader, "a handover")
    jobs[1].wait(members.leader(), lambda now: now["committed"], "the unique build's commit")
    disk.heal()
    plain.check(BY_FIRM)
    unique.check(BY_SERIAL)
