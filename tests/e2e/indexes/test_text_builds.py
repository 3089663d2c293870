"""A text index is built, resumed, replaced and migrated like any other."""

from driver_tools import ready_indexes
from harness import underway, wait_until
from job_tools import Job, make_leader
from refusals import refused
from text_cases import Case, answer

CAKE = {"$text": {"$search": "cake"}}


def start_build(members, case, count):
    db = members.client.shop
    db.c.insert_many(case.document(number) for number in range(count))
    reply = db.command("createIndexes", "c", indexes=[case.index], docsPerSecond=1, wait=False)
    return Job(members, reply["jobId"])


def scan_of(member):
    plan = member.client.shop.c.find(CAKE).explain()["queryPlanner"]["winningPlan"]
    return plan["inputStage"]["stage"]


def test_a_member_whose_copy_is_late_answers_alike_and_can_lead(make_set):
    members, case = make_set(3), Case(0)
    late, ready = members.followers()
    late.kill()
    job = start_build(members, case, 1000)
    with refused(27, "still being built"):
        members.client.shop.c.find_one(CAKE)
    job.limit(400)  # Too slow for the late member to finish while it replays the log.
    for member in members.running():
        job.await_phase(member, "done")
    job.limit(1)
    members.start()
    make_leader(members, late)
    for _ in range(10):
        assert answer(late.client.shop, case.write())["writeErrors"] is None
    members.wait_until_caught_up()
    for command in [{"find": "c", "filter": CAKE}, *(case.read() for _ in range(20))]:
        assert answer(late.client.shop, command) == answer(ready.client.shop, command), command
    assert (scan_of(late), scan_of(ready)) == ("COLLSCAN", "IXSCAN")
    job.await_end()
    wait_until(lambda: scan_of(late) == "IXSCAN")
    assert late.client.shop.command("validate", "c")["valid"]


def test_a_build_takes_writes_and_resumes_and_can_be_replaced(make_set):
    members, case = make_set(1), Case(3)
    [member] = members.members
    job = start_build(members, case, 1000)
    job.await_checkpoint(member)
    db = members.client.shop
    for number in range(0, 40):
        db.c.replace_one({"_id": number}, case.document(number))
    member.kill()
    members.start()
    assert job.await_end()[0]["resumes"] == 1
    wait_until(lambda: ready_indexes(db.c) == {"words"})
    assert db.command("validate", "c")["valid"]

    db.c.insert_one({"_id": "only", "other": "cakes"})
    replace = ["index", "replace", "shop.c", "words", '{"other": "text"}', "--uri", members.uri]
    underway(*replace)
    assert [each["_id"] for each in db.c.find(CAKE)] == ["only"]
    again = underway(*replace, "--if-different")
    assert "already has" in again.stdout + again.stderr
