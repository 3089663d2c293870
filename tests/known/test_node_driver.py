"""Open bugs of Node.js clients. Each test sends what that driver does, over raw connections."""

from bson import Int64
from harness import wait_until
from known_bugs import known_bug
from locked_set import key_flags
from raw_wire import Raw
from transaction_tools import RawTransaction, insert


def new_session():
    return {"lsid": RawTransaction().fields["lsid"]}


def node_connection(member):
    connection = Raw(member)
    connection.command({"hello": 1, "client": {"driver": {"name": "nodejs"}}}, "admin")
    return connection


@known_bug("KB121", "two equal writes that a session sends at once count as one and its retry")
def test_each_of_two_equal_writes_runs_or_fails(make_set):
    member = make_set(1).leader()
    member.client.test.counters.insert_one({"_id": 1, "n": 0})
    step = {"q": {"_id": 1}, "u": {"$inc": {"n": 1}}}
    write = {"update": "counters", "updates": [step], "txnNumber": Int64(2)} | new_session()
    with node_connection(member) as one, node_connection(member) as other:
        acknowledged = sum(each.command(write).get("nModified", 0) for each in (one, other))
    assert member.client.test.counters.find_one()["n"] == acknowledged


@known_bug("KB340", "a follower that is cut off takes a session's second equal read for a retry")
def test_equal_reads_of_one_session_get_no_old_data(make_set):
    members = make_set(3)
    members.client.test.c.insert_one({})
    members.wait_until_caught_up()
    cut_off = members.followers()[0]
    others = [member for member in members.members if member is not cut_off]
    for member in others:
        member.kill()
    count = {"count": "c", "$readPreference": {"mode": "secondaryPreferred"}}
    with node_connection(cut_off) as direct:
        wait_until(lambda: direct.command(count)["ok"], "a direct client to be answered")
    cut_off.pause()  # The others never run while it does, so it cannot learn of their write.
    for member in others:
        member.start()
    members.new_client().test.c.insert_one({})
    for member in others:
        member.kill()
    cut_off.resume()

    # A client of the whole set, with an old view. Its second read has waited for a connection,
    # and so carries the cluster time that the first one's refusal left in their session.
    read = count | new_session()
    with node_connection(cut_off) as one, node_connection(cut_off) as other:
        refusal = one.command(read)
        reply = other.command(read | {"$clusterTime": refusal["$clusterTime"]})
    assert not reply["ok"] or reply["n"] == 2


@known_bug("KB290", "another set of the same name takes a write that comes on a new connection")
def test_another_set_at_a_dead_members_address_takes_no_write(make_set, tmp_path):
    ours = make_set(3, key_flags(tmp_path / "ours"))
    theirs = make_set(1, key_flags(tmp_path / "theirs"), start=False)
    write = {"insert": "c", "documents": [{}]} | new_session()
    with node_connection(ours.leader()) as used:
        used.command(write | {"txnNumber": Int64(1)})
    lost, heir = ours.followers()[0], theirs.members[0]
    lost.kill()
    lost.clear_mark()
    for member in ours.running():
        member.pause()  # So the driver gets there before they notice.
    heir.port, heir.address = lost.port, lost.address
    theirs.start()

    # The driver keeps the signed cluster time for each connection, so a new one sends none.
    with node_connection(lost) as new:
        new.command(write | {"txnNumber": Int64(2)})
    assert theirs.client.test.c.count_documents({}) == 0


@known_bug("KB442", "a branch that goes on after its transaction has failed writes outside it")
def test_a_late_branch_of_an_aborted_transaction_stores_nothing(make_set):
    member, transaction = make_set(1).leader(), RawTransaction()
    with node_connection(member) as connection:
        connection.command(insert("c", "debit") | transaction.first_fields)
        connection.command({"abortTransaction": 1} | transaction.fields, "admin")
        connection.command(
            insert("c", "late") | {"lsid": transaction.fields["lsid"], "txnNumber": Int64(2)}
        )
    assert member.client.test.c.count_documents({}) == 0


@known_bug("KB443", "a first read that arrives after another has its snapshot gets a newer one")
def test_first_reads_that_were_sent_together_see_one_snapshot(make_set):
    member = make_set(1).leader()
    read = {"find": "c", "readConcern": {"level": "snapshot"}} | new_session()
    with node_connection(member) as one, node_connection(member) as delayed:
        first = one.command(read)["cursor"]["firstBatch"]
        member.client.test.c.insert_one({})
        assert delayed.command(read)["cursor"]["firstBatch"] == first
