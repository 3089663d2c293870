"""What particular drivers leave out, and members make up for."""

import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import bson
import pytest
from bson import Int64
from harness import wait_until
from job_tools import make_leader
from pymongo import ReadPreference
from pymongo.errors import NotPrimaryError
from pymongo.monitoring import CommandListener
from raw_wire import MORE_TO_COME, Raw, ask, message
from replication.test_placement import place
from transaction_tools import RawTransaction, insert, no_room_for_large_messages

ANY_ONE = {"q": {}, "limit": 1}
ANY_MEMBER = {"$readPreference": {"mode": "secondaryPreferred"}}
OLD_DATA = {"readConcern": {"level": "available"}}


@pytest.fixture(scope="module")
def lone(make_module_set):
    return make_module_set(1, ["--buffer-mb", 1]).leader()


def large_insert(collection):
    return {"insert": collection, "documents": [{"pad": bytes(40_000)}], "$db": "test"}


def greet(connection, driver, **fields):
    hello = {"hello": 1, "client": {"driver": {"name": driver}}, **fields}
    return connection.command(hello, "admin")


def test_a_connection_that_pymongo_opened_before_its_member_served_has_sessions(make_set):
    """KB11"""
    members = make_set(3, start=False)
    early = members.members[0]
    early.start()
    sent = []
    ignore = dict.fromkeys(("succeeded", "failed"), lambda *_: None)
    started = {"started": lambda _, event: sent.append(event)}
    client = early.new_client(event_listeners=[type("L", (CommandListener,), ignore | started)()])
    with client.start_session() as session:
        hello = client.admin.command("hello", session=session)
        assert not hello["secondary"] and not client.topology_description.readable_servers
        with pytest.raises(NotPrimaryError):
            client.test.command("count", "c", session=session)
    with Raw(early) as monitor, Raw(early) as other_driver:
        assert not greet(monitor, "PyMongo|c")["secondary"]
        assert not greet(other_driver, "nodejs", compression=[])["secondary"]

    make_leader(members.start(), early)
    client.test.c.insert_one({})
    assert "txnNumber" in sent[-1].command
    assert sent[-1].server_connection_id == hello["connectionId"]
    with client.start_session(causal_consistency=False) as session:
        count = partial(client.test.c.count_documents, {})
        assert session.with_transaction(count, read_preference=ReadPreference.PRIMARY) == 1


def test_pymongo_has_sessions_on_a_hidden_member(make_set):
    members = make_set(2)
    (hidden,) = members.followers()
    wait_until(lambda: place(members, {hidden: {"priority": 0, "hidden": True}}))
    wait_until(lambda: hidden.hello().get("hidden"), "the member to be hidden")
    client = hidden.new_client()
    with client.start_session() as session:
        assert client.admin.command("ping", session=session)["ok"]


def test_a_get_more_that_is_refused_for_room_keeps_its_cursor(lone):
    """KB1920"""
    lone.client.test.pages.insert_many({"_id": n, "pad": bytes(40_000)} for n in range(4))
    first = ask(lone, {"find": "pages", "sort": {"_id": 1}, "batchSize": 1})["cursor"]
    more = {"getMore": first["id"], "collection": "pages"}
    with no_room_for_large_messages(lone):
        for _ in range(3):
            refusal = ask(lone, more)
            assert refusal["code"] == 262 and "RetryableError" in refusal["errorLabels"]
    rest = ask(lone, more)["cursor"]["nextBatch"]
    assert [page["_id"] for page in first["firstBatch"] + rest] == [0, 1, 2, 3]


def test_a_follower_asks_the_leader_what_a_node_client_may_have_seen(make_set):
    members = make_set(3)
    members.client.test.c.insert_one({"_id": 0})
    leader, (follower, other) = members.leader(), members.followers()
    members.wait_until_caught_up()
    count = {"count": "c", **ANY_MEMBER}
    with Raw(follower) as node:
        greet(node, "nodejs|Mongoose")
        for total in range(2, 12):
            follower.pause()
            members.client.test.c.insert_one({})
            node.send(message(count | {"$db": "test"}))
            follower.resume()
            reply = node.receive()
            assert reply.get("n") == total or reply.get("code") in (262, 11602, 13436), reply
        wait_until(lambda: node.command(count).get("n") == 11)
        leader.kill()
        other.kill()
        wait_until(lambda: node.command(count | OLD_DATA).get("n") == 11, "the survivor to answer")


def test_a_survivor_answers_a_node_client_only_if_it_asks_for_old_data(make_set):
    members = make_set(3)
    members.client.test.c.insert_one({})
    members.wait_until_caught_up()
    survivor = members.followers()[0]
    members.kill_together(set(members.members) - {survivor})
    wait_until(lambda: not survivor.hello()["secondary"])
    read = {"count": "c", "lsid": RawTransaction().fields["lsid"], **ANY_MEMBER}
    with Raw(survivor) as one, Raw(survivor) as other:
        greet(one, "nodejs")
        greet(other, "nodejs")
        wait_until(lambda: one.command(read | OLD_DATA).get("n") == 1, "the survivor to answer")
        for connection in [one, other] * 20:  # Neither retries nor time make it a direct client.
            refusal = connection.command(read)
            assert refusal.get("code") == 13436 and "available" in refusal["errmsg"], refusal
            read["$clusterTime"] = refusal["$clusterTime"]
            time.sleep(0.1)


def test_a_node_clients_follower_read_waits_out_an_election(make_set):
    members = make_set(3)
    members.client.test.c.insert_one({"_id": 0})
    leader, follower = members.leader(), members.followers()[0]
    members.wait_until_caught_up()
    with Raw(follower) as node:
        greet(node, "nodejs")
        leader.kill()
        reply = node.command({"count": "c", **ANY_MEMBER})
        # On a starved machine the election can outlast the follower's being advertised.
        assert reply.get("n") == 1 or not follower.hello()["secondary"], reply


def test_a_new_clients_first_request_is_as_long_as_its_retry(lone):
    """Or the driver cuts a full batch elsewhere when it retries, and a statement runs twice."""
    with Raw(lone) as connection:
        first = greet(connection, "PyMongo", compression=[]).get("$clusterTime", {})
        reply = connection.command({"count": "c", "$clusterTime": first, **ANY_MEMBER})
    assert reply["ok"] and len(bson.encode(first)) == len(bson.encode(reply["$clusterTime"]))
    assert first["clusterTime"] == bson.Timestamp(0, 1)  # It replaces no other set's signature.


def test_a_refusal_does_not_lengthen_the_retry_of_a_sessions_first_write(make_set):
    """PyMongo would add the refusal's time to the retry, and cut a full batch elsewhere."""
    members = make_set(3)
    members.client.test.c.insert_one({})
    follower = members.followers()[0]
    wait_until(lambda: ask(follower, {"count": "c", "$db": "test", **ANY_MEMBER}).get("n"))
    write = {"insert": "c", "documents": [{}], "txnNumber": Int64(1), "$db": "test"}
    reply = ask(follower, write | {"lsid": RawTransaction().fields["lsid"]})
    assert "RetryableWriteError" in reply["errorLabels"] and "operationTime" not in reply, reply


def test_nor_does_a_wait_for_members_that_a_step_down_ends(make_set):
    members = make_set(3)
    leader = members.leader()
    members.followers()[0].kill()
    write = {"insert": "c", "documents": [{}], "txnNumber": Int64(1), "writeConcern": {"w": 3}}
    with ThreadPoolExecutor(1) as pool:
        session = {"lsid": RawTransaction().fields["lsid"], "$db": "test"}
        waiting = pool.submit(ask, leader, write | session)
        wait_until(lambda: members.client.test.c.count_documents({}))
        members.client.admin.command("replSetStepDown", 1)
    reply = waiting.result()
    assert "RetryableWriteError" in reply["errorLabels"] and "operationTime" not in reply, reply


def test_a_message_dropped_unread_does_not_hide_an_earlier_attempt(lone):
    with no_room_for_large_messages(lone):
        assert "NoWritesPerformed" in ask(lone, large_insert("refused"))["errorLabels"]


def test_a_large_write_waits_for_room_if_its_client_would_not_send_it_again(lone):
    with Raw(lone) as unacknowledged, Raw(lone) as tool, Raw(lone) as modern:
        greet(tool, "mongo-go-driver")
        greet(modern, "nodejs", backpressure="2")
        with no_room_for_large_messages(lone):
            unacknowledged.send(message(large_insert("unheard"), flags=MORE_TO_COME))
            tool.send(message(large_insert("restored")))
            assert modern.ask(message(large_insert("refused")))["code"] == 262
        assert tool.receive().get("n") == 1
        assert unacknowledged.command({"count": "unheard"})["n"] == 1


@pytest.mark.parametrize(
    "other",
    [insert("elsewhere", 1, 2), insert("once", 1, 3), {"delete": "once", "deletes": [ANY_ONE]}],
)
def test_another_write_with_the_same_number_is_not_taken_for_a_retry(lone, other):
    """The Node.js driver gives one number to writes that a session sends together."""
    lone.client.test.once.drop()
    number = {"lsid": RawTransaction().fields["lsid"], "txnNumber": Int64(1)}
    assert ask(lone, insert("once", 1, 2) | number)["n"] == 2
    assert ask(lone, other | number).get("code") == 117
    assert ask(lone, insert("once", 1, 2) | number)["n"] == 2


def test_a_retry_whose_values_have_changed_leaves_the_first_outcome_unknown(lone):
    """With this label, a driver reports its first attempt's error."""
    number = {"lsid": RawTransaction().fields["lsid"], "txnNumber": Int64(1)}
    write = {"insert": "encoded", **number}
    assert ask(lone, write | {"documents": [{"nonce": 1}]})["n"] == 1
    reply = ask(lone, write | {"documents": [{"nonce": 2}]})
    assert (reply["code"], reply.get("errorLabels")) == (117, ["NoWritesPerformed"])


def test_a_write_with_other_variables_is_not_taken_for_a_retry(lone):
    lone.client.test.variables.insert_many([{"_id": 1}, {"_id": 2}])
    number = {"lsid": RawTransaction().fields["lsid"], "txnNumber": Int64(1)}
    deletes = [{"q": {"$expr": {"$eq": ["$_id", "$$id"]}}, "limit": 1}]
    delete = {"delete": "variables", "deletes": deletes} | number
    assert ask(lone, delete | {"let": {"id": 1}})["n"] == 1
    assert ask(lone, delete | {"let": {"id": 2}}).get("code") == 117


STEP = {"q": {"_id": 1}, "u": {"$inc": {"n": 1}}}
UPDATE = {"update": "alike", "updates": [STEP]}
MODIFY = {"findAndModify": "alike", "query": STEP["q"], "update": STEP["u"], "fields": {"n": 1}}


@pytest.mark.parametrize(
    ("write", "difference"),
    [
        (MODIFY, {"fields": {"n": 0}}),
        (MODIFY, {"hint": "_id_"}),
        (UPDATE, {"ordered": False}),
        (UPDATE, {"updates": [STEP, STEP]}),
    ],
)
def test_a_write_that_differs_in_any_part_is_not_taken_for_a_retry(lone, write, difference):
    lone.client.test.alike.replace_one({"_id": 1}, {}, upsert=True)
    number = {"lsid": RawTransaction().fields["lsid"], "txnNumber": Int64(1)}
    assert ask(lone, write | number)["ok"]
    assert ask(lone, write | difference | number).get("code") == 117
    assert ask(lone, write | number)["ok"]
    assert lone.client.test.alike.find_one()["n"] == 1


def test_a_refusal_that_ends_the_cursor_invites_no_retry(make_set):
    """KB1920"""
    member = make_set(1, ["--cursor-memory-mb", 1]).leader()
    member.client.test.pages.insert_many({"n": -n, "pad": bytes(40_000)} for n in range(100))
    unsorted = ask(member, {"find": "pages", "sort": {"n": 1}, "batchSize": 0})["cursor"]
    more = {"getMore": unsorted["id"], "collection": "pages", "batchSize": 1}
    refusal = ask(member, more)
    assert refusal["code"] == 262 and "RetryableError" not in refusal["errorLabels"]
    assert ask(member, more)["codeName"] == "CursorNotFound"
