"""A write that ends early never denies what it has done, or may yet do."""

import pytest
from bson import Int64
from harness import wait_until
from raw_wire import Raw, ask, message
from transaction_tools import RawTransaction, insert

TIME_LIMIT, KILLED = 50, 11601
LONG_SUM = {"$reduce": {"input": {"$range": [0, 10**6]}, "initialValue": "$_id", "in": "$$value"}}
ENDLESS = {"q": {"$expr": {"$lt": [LONG_SUM, 0]}}, "u": {"$inc": {"n": 1}}}
LIMITS_MS = [200 << step for step in range(7)]  # A loaded machine needs the later ones.


def increment(id_):
    return {"q": {"_id": id_}, "u": {"$inc": {"n": 1}}}


def numbered():
    return {"lsid": RawTransaction().fields["lsid"], "txnNumber": Int64(1)}


def failures(reply):
    return [(error["index"], error["code"]) for error in reply.get("writeErrors", [])]


@pytest.fixture(scope="module")
def lone_set(make_module_set):
    return make_module_set(1)


@pytest.fixture
def lone(lone_set):
    member = lone_set.leader()
    member.client.test.c.drop()
    member.client.test.c.insert_many({"_id": i} for i in range(20_000))
    return member


def changed(member):
    member.client.test.other.insert_one({})  # All that was logged before it has committed.
    return member.client.test.c.distinct("_id", {"n": 1})


@pytest.mark.parametrize("ordered", [True, False])
def test_a_killed_batch_reports_what_ran_and_is_not_sent_again(lone, ordered):
    batch = {"update": "c", "updates": [increment(1), ENDLESS, increment(2)], "ordered": ordered}
    session = numbered()
    with Raw(lone) as connection:
        connection.send(message(batch | session | {"$db": "test"}))
        wait_until(lambda: changed(lone))
        ask(lone, {"killSessions": [session["lsid"]]}, "admin")
        reply = connection.receive()
    assert (reply["ok"], reply.get("nModified"), reply.get("errorLabels")) == (1, 1, None), reply
    assert failures(reply) == [(1, KILLED)] + ([] if ordered else [(2, KILLED)])
    assert changed(lone) == [1]


@pytest.mark.parametrize("ordered", [True, False])
def test_a_late_attempt_does_not_run_what_a_killed_one_has_denied(lone, ordered):
    batch = {"update": "c", "updates": [increment(1), ENDLESS, increment(2)], "ordered": ordered}
    batch |= numbered()
    with Raw(lone) as connection:
        connection.send(message(batch | {"$db": "test"}))
        wait_until(lambda: changed(lone))
        ask(lone, {"killSessions": [batch["lsid"]]}, "admin")
        reply = connection.receive()
    lone.client.test.c.delete_many({"_id": {"$gt": 2}})  # The endless statement would now end.
    late = ask(lone, batch)
    assert (late["nModified"], failures(late)) == (1, failures(reply))
    assert changed(lone) == [1]


def test_a_batch_past_its_time_limit_reports_what_ran(lone):
    for limit in LIMITS_MS:
        reply = ask(lone, {"update": "c", "updates": [increment(1), ENDLESS], "maxTimeMS": limit})
        if changed(lone):
            break
        assert reply["code"] == TIME_LIMIT
    assert (reply.get("nModified"), failures(reply)) == (1, [(1, TIME_LIMIT)]), reply


def test_a_batch_whose_session_moves_on_reports_what_ran(lone):
    session = numbered()
    slow = {"q": {"_id": {"$in": [*range(3, 13)]}} | ENDLESS["q"], "u": ENDLESS["u"]}
    batch = {"update": "c", "updates": [increment(1)] + [slow] * 2000, "$db": "test"}
    with Raw(lone) as connection:
        connection.send(message(batch | session))
        wait_until(lambda: changed(lone))
        assert ask(lone, insert("c", -1) | session | {"txnNumber": Int64(2)})["n"] == 1
        reply = connection.receive()
    assert (reply.get("nModified"), [code for _, code in failures(reply)]) == (1, [225]), reply


def test_a_retry_that_is_cut_short_does_not_speak_for_the_first_attempt(lone):
    reply = ask(lone, {"update": "c", "updates": [ENDLESS], "maxTimeMS": 100} | numbered())
    assert (reply["code"], reply.get("errorLabels")) == (TIME_LIMIT, ["NoWritesPerformed"])


@pytest.mark.parametrize("endless", [True, False])
def test_a_projection_that_fails_does_not_deny_its_write(lone, endless):
    nested = {"$reduce": {"input": {"$range": [0, 10**4]}, "initialValue": 0, "in": LONG_SUM}}
    fields = {"x": nested if endless else {"$divide": [1, "$_id"]}}
    for limit in LIMITS_MS:
        modify = {"findAndModify": "c", "query": {"_id": 0}, "update": {"$inc": {"n": 1}}}
        reply = ask(lone, modify | {"fields": fields, "maxTimeMS": limit})
        if changed(lone):
            break
    assert reply["ok"] and reply["lastErrorObject"]["n"] == 1 and "writeConcernError" in reply


def test_a_time_limit_that_ends_the_wait_for_members_is_a_write_concern_error(make_set):
    members = make_set(3)
    collection = members.client.test.c
    collection.insert_one({"_id": 0})
    members.followers()[0].kill()
    for limit in LIMITS_MS:
        options = {"writeConcern": {"w": 3}, "maxTimeMS": limit}
        reply = ask(members.leader(), insert("c", limit) | options)
        collection.insert_one({})
        if collection.find_one({"_id": limit}):
            break
    assert (reply.get("n"), reply.get("writeConcernError", {}).get("code")) == (1, TIME_LIMIT)


def test_a_write_that_passes_its_time_limit_once_it_is_logged_says_so(make_set):
    members = make_set(3)
    collection = members.client.test.c
    collection.insert_one({"_id": 0})
    leader, followers = members.leader(), members.followers()
    for follower in followers:
        follower.pause()
    reply = ask(leader, insert("c", 1) | {"maxTimeMS": 200} | numbered())
    for follower in followers:
        follower.resume()
    wait_until(lambda: collection.insert_one({}))
    # On a loaded machine its leader may have stepped down first, or it may not have begun.
    unknown = "writeConcernError" in reply or "RetryableWriteError" in reply.get("errorLabels", [])
    assert unknown or not collection.find_one({"_id": 1}), reply
