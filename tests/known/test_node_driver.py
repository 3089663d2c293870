"""Open bugs of Node.js clients. Each test sends what that driver does, over raw connections."""

from bson import Int64
from driver_tools import connect_as
from job_tools import make_leader
from known_bugs import known_bug
from locked_set import key_flags
from raw_wire import message
from transaction_tools import RawTransaction, insert


def new_session():
    return {"lsid": RawTransaction().fields["lsid"]}


@known_bug("KB121", "a new leader takes an equal write for a retry if its number follows the last")
def test_each_of_two_equal_writes_with_a_later_number_than_the_skip_runs_or_fails(make_set):
    members = make_set(3)
    members.client.test.counters.insert_one({"_id": 1, "n": 0})
    step = {"q": {"_id": 1}, "u": {"$inc": {"n": 1}}}
    write = {"update": "counters", "updates": [step]} | new_session()
    acknowledged = 0
    for member, numbers in zip(members.members, [(2, 3), (3,)], strict=False):
        make_leader(members, member)
        with connect_as("nodejs", member) as connection:
            for number in numbers:
                acknowledged += connection.command(write | {"txnNumber": Int64(number)}).get("n", 0)
    assert members.client.test.counters.find_one()["n"] == acknowledged


@known_bug("KB1492", "a true retry of the write after a skipped number passes for an equal write")
def test_a_retry_after_an_empty_transaction_gets_its_reply(make_set):
    member = make_set(1).leader()
    step = {"q": {"_id": 1}, "u": {"$inc": {"n": 1}}, "upsert": True}
    write = {"update": "counters", "updates": [step], "txnNumber": Int64(2)} | new_session()
    with connect_as("nodejs", member) as first:  # Its reply is lost on the way.
        reply = first.command(write)
    with connect_as("nodejs", member) as second:
        assert second.command(write).get("upserted") == reply["upserted"]


@known_bug("KB441", "a write that a proxy delivers late overwrites its client's later one")
def test_a_write_that_its_client_gave_up_does_not_undo_a_later_one(make_set):
    member = make_set(1).leader()
    step = {"q": {"_id": 1}, "u": {"n": 1}, "upsert": True}
    held = message({"update": "c", "updates": [step], "$db": "test"} | new_session())
    with connect_as("nodejs", member) as proxy:  # It does not pass on that its client has left.
        proxy.send(held[:-1])
        member.client.test.c.replace_one({"_id": 1}, {"n": 2}, upsert=True)
        proxy.ask(held[-1:])
    assert member.client.test.c.find_one()["n"] == 2


@known_bug("KB290", "another set of the same name takes a write that comes on a new connection")
def test_another_set_at_a_dead_members_address_takes_no_write(make_set, tmp_path):
    ours = make_set(3, key_flags(tmp_path / "ours"))
    theirs = make_set(1, key_flags(tmp_path / "theirs"), start=False)
    write = {"insert": "c", "documents": [{}]} | new_session()
    with connect_as("nodejs", ours.leader()) as used:
        used.command(write | {"txnNumber": Int64(1)})
    lost, heir = ours.followers()[0], theirs.members[0]
    lost.kill()
    lost.clear_mark()
    for member in ours.running():
        member.pause()  # So the driver gets there before they notice.
    heir.port, heir.address = lost.port, lost.address
    theirs.start()

    # The driver keeps the signed cluster time for each connection, so a new one sends none.
    with connect_as("nodejs", lost) as new:
        new.command(write | {"txnNumber": Int64(2)})
    assert theirs.client.test.c.count_documents({}) == 0


@known_bug("KB442", "a branch that goes on after its transaction has failed writes outside it")
def test_a_late_branch_of_an_aborted_transaction_stores_nothing(make_set):
    member, transaction = make_set(1).leader(), RawTransaction()
    with connect_as("nodejs", member) as connection:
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
    with connect_as("nodejs", member) as one, connect_as("nodejs", member) as delayed:
        first = one.command(read)["cursor"]["firstBatch"]
        member.client.test.c.insert_one({})
        assert delayed.command(read)["cursor"]["firstBatch"] == first
