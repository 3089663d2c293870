"""A leader whose own copy of a new index takes longer than the others'."""

import time

from job_tools import BY_FIRM, BY_SERIAL, Invoices, make_leader
from replica_tools import FaultyDisk


def test_it_keeps_leading_and_serving_until_its_copy_is_done(make_set):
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
        time.sleep(12)  # One whose copy is halted hands over after 10 s.
    assert members.leader() is leader
    disk.heal()
    plain.check(BY_FIRM)
    unique.check(BY_SERIAL)
