"""`underway update` and `delete`, on one set and on a fleet."""

import json
from concurrent.futures import ThreadPoolExecutor

import bson
import pytest
from cut_tools import fault, start
from harness import underway, wait_until
from job_tools import make_leader
from refusals import refused
from relay import relay, reply_to
from statement_tools import AS_JOB, ROWS, SMALL_ATOMIC, counts, load, running, slow_one
from write_blocks import move

UNMARKED = '{"raised": {"$exists": false}}'
RAISE = '{"$inc": {"n": 1}, "$set": {"raised": true}}'


def test_a_fleet_stops_at_a_failure_and_a_second_run_repeats_nothing(make_set, tmp_path):
    sets = [make_set(1, SMALL_ATOMIC, name=f"set{i}") for i in range(3)]
    collections = [load(each.client.shop.c) for each in sets]
    collections[1].update_one({"_id": ROWS - 9}, {"$set": {"n": "text"}})
    (tmp_path / "sets").write_text("\n".join(each.uri for each in sets))

    def roll(*args):
        flags = ("--sets", tmp_path / "sets", "--parallel", 1, "--json")
        result = underway("fleet", *args, *flags, check=False)
        return [each["state"] for each in json.loads(result.stdout)["sets"]]

    assert roll("update", "shop.c", UNMARKED, RAISE) == ["done", "failed", "skipped"]
    assert counts(collections[2]) == {0: ROWS}
    collections[1].update_one({"_id": ROWS - 9}, {"$set": {"n": 0}})
    assert roll("update", "shop.c", UNMARKED, RAISE) == ["done"] * 3
    assert roll("delete", "shop.c", '{"_id": {"$gte": 10}}') == ["done"] * 3
    twice = '[{"$set": {"twice": {"$multiply": ["$n", 2]}}}]'
    assert roll("update", "shop.c", '{"twice": {"$exists": false}}', twice) == ["done"] * 3
    for collection in collections:
        assert counts(collection) == {1: 10}
        assert collection.distinct("twice") == [2]
    assert roll("delete", "shop.misspelt", "{}") == ["failed", "skipped", "skipped"]


@pytest.mark.parametrize("words", [("update", UNMARKED, RAISE), ("delete", UNMARKED)])
def test_a_limit_holds_for_a_statement_that_could_be_atomic(make_set, words):
    """KB1911"""
    members = make_set(1)
    collection = members.client.shop.c
    collection.insert_many({"_id": n, "n": 0} for n in range(1000))
    command = (words[0], "shop.c", *words[1:], "--uri", members.uri, "--docs-per-second")
    underway(*command, 1, "--no-wait")
    assert running(members.leader())["docsPerSecond"] == 1
    assert collection.count_documents({"n": 0}) > 900
    underway(*command, 1_000_000)
    assert collection.count_documents({"n": 0}) == 0

    collection.insert_many({"n": 0} for _ in range(50))
    assert "50 documents at once" in underway(*command, 1000).stderr


def test_a_backfill_reaches_a_firm_that_moves_meanwhile(make_set, make_mirror, tmp_path):
    """KB1915"""
    first, middle, last = sets = [make_set(1, name=f"set{i}") for i in range(3)]
    for firm, members in enumerate(sets):
        members.client.shop.c.insert_many({"firm": firm} for _ in range(1000 if firm == 1 else 1))
    (tmp_path / "sets").write_text("\n".join(each.uri for each in sets))
    flags = ("--sets", tmp_path / "sets", "--parallel", 1, "--docs-per-second", 1)
    where = ("--where", '{"firm": 2}')
    with ThreadPoolExecutor() as pool:
        backfill = pool.submit(underway, "fleet", "update", "shop.c", UNMARKED, RAISE, *flags)
        job = wait_until(lambda: running(middle.leader()), "the second set's job")
        move(make_mirror, last, first, *where).command("remove", *where)
        middle.client.admin.command("controlJob", job["id"], action="limit", docsPerSecond=0)
        assert "runs there again" in backfill.result().stderr
    assert counts(first.client.shop.c) == {1: 2}


def test_a_transaction_refuses_a_limit(db):
    db.c.insert_many([{}, {}])
    limited = {"deletes": [{"q": {}, "limit": 0}], "docsPerSecond": 1, **AS_JOB}
    with db.client.start_session() as session, refused(72, "docsPerSecond"):
        session.with_transaction(lambda _: db.command("delete", "c", session=session, **limited))
    assert db.c.count_documents({}) == 2


def test_a_second_run_joins_the_job_after_a_crash_and_sets_its_rate(make_set):
    members = make_set(1, SMALL_ATOMIC)
    collection = load(members.client.shop.c)
    pipeline = json.dumps([{"$set": {"raised": slow_one(collection)}}])
    update = ("update", "shop.c", UNMARKED, pipeline, "--uri", members.uri, "--docs-per-second")
    underway(*update, 1, "--no-wait")
    members.kill_all()
    members.start()
    underway(*update, 1_000_000)
    [job] = [job for job in members.leader().jobs(all=True) if job["kind"] == "update"]
    assert (job["phase"], job["resumes"], job["docsChanged"]) == ("done", 1, ROWS)
    assert collection.count_documents({"raised": 1}) == ROWS


@pytest.mark.parametrize(
    ("query", "update"),
    [
        ("{}", RAISE),
        (UNMARKED, '{"$inc": {"n": 1}}'),
        ('{"lines": 0}', '{"$set": {"lines.$": 1}}'),
        (UNMARKED, '[{"$set": {"raised": "$other", "n": {"$add": ["$n", 1]}}}]'),
        (UNMARKED, "[]"),
    ],
)
def test_an_update_that_does_not_bear_repeating_is_refused(shared_set, db, query, update):
    db.c.insert_one({"_id": 1, "n": 0, "lines": [0, 0]})
    result = underway("update", db.c.full_name, query, update, "--uri", shared_set.uri, check=False)
    assert result.returncode != 0 and "twice" in result.stderr
    assert db.c.find_one() == {"_id": 1, "n": 0, "lines": [0, 0]}


@pytest.mark.parametrize("change", [[], ['{"$set": {"state": "open"}}']])
def test_a_statement_whose_reply_is_lost_runs_once(make_set, change):
    members = make_set(1)
    invoices = members.client.shop.c
    invoices.insert_many({"_id": n, "state": "draft"} for n in range(10))
    paid = []

    def lose_first_reply(request, forward):
        reply = forward(request)
        if b"runAsJob" not in request or paid or invoices.find_one({"state": "draft"}):
            return reply
        paid.append(invoices.replace_one({"_id": 7}, {"state": "paid"}, upsert=True))
        return None

    with relay(members.members[0], lose_first_reply) as address:
        uri = f"mongodb://{address}/?directConnection=true"
        result = underway("update" if change else "delete", "shop.c", "{}", *change, "--uri", uri)
    assert "10 documents" in result.stdout + result.stderr
    assert invoices.distinct("_id", {"state": "paid"}) == [7]


def update_with_a_lost_reply(members, meanwhile=lambda: None, answer=None):
    """Returns the command's result, once it is known not to have undone a later write."""
    invoices = members.client.shop.c
    invoices.insert_one({"state": "draft"})
    lost = []

    def lose_first_reply(request, forward):
        reply = answer(request, forward) if lost and answer else forward(request)
        if b"runAsJob" not in request or lost or invoices.find_one({"state": "draft"}):
            return reply
        lost.append(invoices.update_one({}, {"$set": {"state": "paid"}}))
        meanwhile()
        return None

    with relay(members.members[0], lose_first_reply) as address:
        uri = f"mongodb://{address}/?directConnection=true"
        change = '{"$set": {"state": "open"}}'
        result = underway("update", "shop.c", "{}", change, "--uri", uri, check=False)
    assert invoices.find_one()["state"] == "paid"
    return result


def test_nor_once_the_list_has_forgotten_it(make_set):
    members = make_set(1)
    carts = members.client.shop.carts
    carts.insert_one({})

    def run_many():
        for _ in range(1400):
            carts.update_many({}, {"$inc": {"n": 1}}, comment="runAsJob")

    result = update_with_a_lost_reply(members, run_many)
    assert result.returncode == 1 and "may have forgotten" in result.stderr


def test_nor_on_the_word_of_a_member_that_has_yet_to_apply_it(make_set):
    has_led = []

    def as_a_deposed_leader(request, forward):
        command = next(iter(next(bson.decode_iter(request[21:]))))
        if command == "find":  # A leader's read sees all that was committed.
            has_led.append(True)
        if command == "listJobs" and not has_led:
            return reply_to(request, {"ok": 1, "jobs": [], "openRequests": []})
        return forward(request)

    assert update_with_a_lost_reply(make_set(1), answer=as_a_deposed_leader).returncode == 0


@pytest.mark.parametrize("both_ways", [True, False])
def test_a_backfill_is_done_though_a_follower_is_cut_off(make_set, both_ways):
    members = start(make_set(3, SMALL_ATOMIC, start=False))
    leader, other, far = sorted(members.members, key=lambda member: member.address)
    make_leader(members, leader)
    invoices = load(members.client.shop.c)
    words = ["update", "shop.c", UNMARKED, RAISE, "--docs-per-second", 1, "--uri", members.uri]
    with ThreadPoolExecutor() as pool:
        command = pool.submit(underway, *words)
        job = wait_until(lambda: running(far), "the job")
        for near in (leader, other):
            fault(near, far.port)
            if both_ways:
                fault(far, near.port)
        for near in (leader, other):
            near.restart()  # That ends the connections which it has.
        admin = members.client.admin
        wait_until(lambda: admin.command("controlJob", job["id"], action="limit", docsPerSecond=0))
        command.result()
    assert counts(invoices) == {1: ROWS}
