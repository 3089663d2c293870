"""The wire protocol, byte by byte: framing, the handshake, read preferences and cluster time."""

import random
import struct
import uuid

import bson
import pytest
from bson import Binary, Int64, Timestamp
from harness import wait_until
from raw_wire import (
    EXHAUST_ALLOWED,
    MORE_TO_COME,
    OP_QUERY,
    Raw,
    ask,
    body_section,
    frame,
    message,
    sequence_section,
)

PING = {"ping": 1, "$db": "admin"}
INSERT = {"insert": "c", "$db": "malformed"}
ANY_MEMBER = {"$readPreference": {"mode": "nearest"}}


def legacy_query(body, collection=b"admin.$cmd"):
    return frame(b"\0\0\0\0" + collection + b"\0" + struct.pack("<ii", 0, -1) + body, OP_QUERY)


def nested(depth):
    document = bson.encode({})
    for _ in range(depth):
        document = struct.pack("<i", len(document) + 8) + b"\3a\0" + document + b"\0"
    return document


UNFOLLOWABLE = {
    "negative length": frame(b"\0" * 8, length=-1),
    "length below a header": frame(b"\0" * 8, length=15),
    "length past the limit": frame(b"\0" * 8, length=48_000_001),
    "unknown operation": frame(b"\0" * 8, op=2002),
    "http": b"GET / HTTP/1.1\r\nHost: x\r\n\r\n",
    "a member's greeting, then noise": b"UWPR" + bytes(range(256)),
}

MALFORMED = {
    "no body": frame(b"\0\0\0\0"),
    "two bodies": message(PING, body_section(PING)),
    "unknown section": message(PING, b"\7"),
    "unknown required flag": message(PING, flags=4),
    "truncated body": message(bson.encode(PING)[:-3]),
    "unterminated body": message(bson.encode(PING)[:-1] + b"\1"),
    "unknown type": message(bson.encode(PING).replace(b"\x10ping", b"\x42ping")),
    "text that is not UTF-8": message(bson.encode(PING).replace(b"ping", b"p\xffng")),
    "a name that is not UTF-8": message(
        bson.encode({"create": "c~", "$db": "d"}).replace(b"c~", b"c\xff")
    ),
    "a name with an overlong zero": message(
        bson.encode({"create": "c~~", "$db": "d"}).replace(b"~~", b"\xc0\x80")
    ),
    "empty command": message({}),
    "no database": message({"ping": 1}),
    "dotted database": message({"find": "c", "$db": "a.b"}),
    "deep nesting": message(nested(5000)),
    "sequence past the end": message(INSERT, sequence_section("documents", [{}])[:-2]),
    "sequence of another name": message(INSERT, sequence_section("updates", [{}])),
    "two sequences": message(INSERT, *[sequence_section("documents", [{}])] * 2),
    "sequence and array": message(
        INSERT | {"documents": [{}]}, sequence_section("documents", [{}])
    ),
    "empty batch": message(INSERT | {"documents": []}),
    "legacy find": legacy_query(bson.encode({}), b"test.c"),
    "legacy insert command": legacy_query(bson.encode({"insert": "c", "documents": [{}]})),
}


@pytest.mark.parametrize("name", UNFOLLOWABLE)
def test_a_stream_that_cannot_be_followed_is_closed(shared_set, name):
    leader = shared_set.leader()
    with Raw(leader) as connection:
        assert connection.ask(UNFOLLOWABLE[name]) is None
    assert ask(leader, {"ping": 1})["ok"] == 1


@pytest.mark.parametrize("name", MALFORMED)
def test_a_malformed_message_gets_an_error_and_the_connection_goes_on(shared_set, name):
    with Raw(shared_set.leader()) as connection:
        reply = connection.ask(MALFORMED[name])
        assert reply["ok"] == 0 and reply["errmsg"] and reply["code"] != 1
        assert connection.command({"count": "c"}, "malformed")["n"] == 0


def index(**options):
    return {"createIndexes": "c", "indexes": [{"key": {"a": 1}, "name": "a"} | options]}


def partial_index(value):
    return index(partialFilterExpression={"a": {"$eq": value}})


@pytest.mark.parametrize(
    "command",
    [
        index(name="~~"),
        index(key={"~~": 1}),
        *map(partial_index, (["~~"], bson.Regex("~~"), bson.Code("~~"), bson.Code("", {"~~": 1}))),
        {"create": "d", "storageFormat": 2, "clusterBy": "~~"},
        {"migrate": "c", "to": 2, "clusterBy": "~~"},
    ],
)
def test_a_definition_that_drivers_could_not_list_is_refused(shared_set, db, command):
    db.c.insert_one({})
    body = bson.encode(command | {"$db": db.name})
    with Raw(shared_set.leader()) as connection:
        for bad in (b"\xff\xfe", b"\xc0\x80"):
            reply = connection.ask(message(body.replace(b"~~", bad)))
            assert reply["ok"] == 0 and "not UTF-8" in reply["errmsg"]
        assert connection.ask(message(body.replace(b"~~", "é".encode())))["ok"] == 1
    assert list(db.list_collections()) and list(db.c.list_indexes())
    assert db.client.admin.command("listJobs", all=True)["ok"] == 1


def test_damaged_commands_never_stop_the_member(shared_set, db):
    db.kept.insert_one({"_id": 1})
    query = {"a": {"$in": [1, "x"]}, "b": {"$regex": "^a"}}
    common = {"$db": "damaged", "lsid": {"id": Binary(bytes(16), 4)}, "maxTimeMS": 5000}
    bodies = [
        {"find": "c", "filter": query, "sort": {"a": 1}, "limit": 3, "projection": {"a": 1}},
        {"update": "c", "updates": [{"q": query, "u": {"$inc": {"n": 1}}, "upsert": True}]},
        {"aggregate": "c", "pipeline": [{"$match": query}, {"$count": "n"}], "cursor": {}},
        {"explain": {"count": "c", "query": query}, "readConcern": {"level": "local"}},
    ]
    generator = random.Random(1)
    with Raw(shared_set.leader(), bad_text="replace") as connection:
        for _ in range(4000):
            data = bytearray(message(generator.choice(bodies) | common))
            for _ in range(generator.randint(1, 3)):
                data[generator.randrange(20, len(data))] = generator.choice(
                    [0, 1, 2, 3, 4, 16, 255]
                )
            assert connection.ask(data).get("code") != 1, data
    assert list(db.kept.find()) == [{"_id": 1}]


def test_the_legacy_handshake_describes_the_set(shared_set):
    leader = shared_set.leader()
    for member in shared_set.members:
        with Raw(member) as connection:
            reply = connection.ask(legacy_query(bson.encode({"isMaster": 1, "fromTheFuture": 1})))
        assert (reply["ismaster"], reply["secondary"]) == (member is leader, member is not leader)
        assert (reply["me"], reply["primary"]) == (member.address, leader.address)
        assert sorted(reply["hosts"]) == sorted(member.address for member in shared_set.members)
        assert ("electionId" in reply) == (member is leader)
        assert reply["maxWireVersion"] == 21


def test_all_that_an_old_driver_sends_while_it_connects_may_be_a_legacy_query(shared_set):
    login = {"saslStart": 1, "mechanism": "SCRAM-SHA-256", "payload": b"n,,n=ann,r=x"}
    with Raw(shared_set.leader()) as connection:
        assert connection.ask(legacy_query(bson.encode({"buildinfo": 1})))["versionArray"][0] == 7
        assert connection.ask(legacy_query(bson.encode(login)))["payload"].startswith(b"r=x")


def test_a_request_flagged_more_to_come_is_run_and_never_answered(shared_set, db):
    leader = shared_set.leader()
    insert = {"insert": "c", "documents": [{}], "$db": db.name}
    with Raw(leader) as connection:
        connection.send(message({"noSuchCommand": 1, "$db": "admin"}, flags=MORE_TO_COME))
        assert connection.command({"count": "c"}, db.name)["n"] == 0
        connection.send(message(insert, flags=MORE_TO_COME) * 100)
    wait_until(lambda: db.c.count_documents({}) == 100, "the writes of a client that left")


def test_a_follower_hangs_up_on_a_write_that_asks_for_no_reply(shared_set, db):
    insert = {"insert": "c", "documents": [{}], "writeConcern": {"w": 0}, "$db": db.name}
    follower = shared_set.followers()[0]
    for pings_before in range(20):  # Wherever it falls in the connection's turn.
        with Raw(follower) as connection:
            quiet = message(PING, flags=MORE_TO_COME) * pings_before
            quiet += message(insert, flags=MORE_TO_COME)
            assert connection.ask(quiet + message(PING)) is None
    assert ask(follower, {"ping": 1})["ok"] and db.c.count_documents({}) == 0


def test_a_streaming_hello_reports_a_step_down(make_set):
    leader = make_set(3).leader()
    before = ask(leader, {"hello": 1})
    hello = {"hello": 1, "$db": "admin", "topologyVersion": before["topologyVersion"]}
    with Raw(leader) as quiet, Raw(leader) as stream:
        assert quiet.ask(message(hello | {"maxAwaitTimeMS": 10}))["isWritablePrimary"]
        assert quiet.flags == 0
        stream.send(message(hello | {"maxAwaitTimeMS": 3_000_000}, flags=EXHAUST_ALLOWED))
        leader.client.admin.command("replSetStepDown", 60)
        reply = stream.receive()
        while reply.get("primary") in (None, leader.address):
            previous = stream.reply_id
            reply = stream.receive()
            assert stream.response_to == previous
        assert stream.flags == MORE_TO_COME and not reply["isWritablePrimary"]
        assert reply["topologyVersion"]["counter"] > before["topologyVersion"]["counter"]


def test_a_follower_refuses_what_only_a_leader_may_answer(shared_set):
    follower = shared_set.followers()[0]
    assert ask(follower, {"find": "c"})["code"] == 13435
    assert ask(follower, {"find": "c", "$readPreference": {"mode": "primary"}})["code"] == 13435
    insert = {"insert": "c", "documents": [{}]}
    assert ask(follower, insert)["errorLabels"] == []
    session = {"lsid": {"id": Binary.from_uuid(uuid.uuid4())}, "txnNumber": Int64(1)}
    reply = ask(follower, insert | session)
    assert reply["code"] == 10107
    assert reply["errorLabels"] == ["RetryableWriteError", "NoWritesPerformed"]
    assert "topologyVersion" in reply and "$clusterTime" in reply
    # The retry must be no longer than this attempt, so only a session that has a time gets one.
    assert "operationTime" not in reply
    after = {"readConcern": {"afterClusterTime": ask(follower, insert)["operationTime"]}}
    reply = ask(follower, insert | session | after)
    assert reply["code"] == 10107 and "topologyVersion" in reply and "operationTime" in reply


@pytest.mark.parametrize(
    "freshness",
    [
        lambda _: {"$readPreference": {"mode": "primaryPreferred"}},
        lambda _: ANY_MEMBER | {"readConcern": {"level": "linearizable"}},
        lambda time: ANY_MEMBER | {"readConcern": {"afterClusterTime": time}},
        lambda time: ANY_MEMBER | {"$clusterTime": {"clusterTime": time}},
    ],
    ids=["primaryPreferred", "linearizable", "afterClusterTime", "gossip"],
)
def test_a_follower_that_was_behind_waits_for_the_write(shared_set, db, freshness):
    follower = shared_set.followers()[0]
    with Raw(shared_set.leader()) as writer, Raw(follower) as reader:
        for count in range(1, 21):
            follower.pause()
            try:
                time = writer.command({"insert": "c", "documents": [{}]}, db.name)["operationTime"]
                reader.send(message({"count": "c", "$db": db.name} | freshness(time)))
            finally:
                follower.resume()
            reply = reader.receive()
            assert reply["n"] == count and reply["operationTime"] >= time


def test_a_time_beyond_the_sets_is_refused(shared_set):
    future = {"find": "c", "readConcern": {"afterClusterTime": Timestamp(2**32 - 1, 1)}}
    assert ask(shared_set.leader(), future)["code"] == 72
    assert ask(shared_set.followers()[0], future | ANY_MEMBER)["code"] == 72


def test_a_leader_without_a_majority_answers_no_leader_read(make_set):
    members = make_set(3)
    leader = members.leader()
    for follower in members.followers():
        follower.pause()
    for request in ({"find": "c"}, {"insert": "c", "documents": [{}], "maxTimeMS": 1}):
        assert ask(leader, request)["ok"] == 0
    assert ask(leader, {"hello": 1})["ok"] == 1


def test_an_unverified_member_answers_only_about_itself(make_set):
    members = make_set(3, start=False)
    member = members.members[0]
    member.start()
    hello = ask(member, {"hello": 1})
    assert not hello["isWritablePrimary"] and not hello["secondary"]
    assert ask(member, {"find": "c"} | ANY_MEMBER)["code"] == 13436
    others = sorted(other.address for other in members.members[1:])
    wait_until(
        lambda: sorted(ask(member, {"replSetGetStatus": 1}, "admin")["waitingFor"]) == others
    )
