"""A stream gives every change from its start, whatever came before and whoever else watches."""

import bson
from harness import wait_until
from old_volumes import old_member, volume
from refusals import refused
from replica_tools import SHORT_RETENTION, outrun_retention, segments, write_padding
from stream_tools import take, take_through


def insert(shop, number):
    request = {"insert": "orders", "documents": [{"_id": number}]}
    return wait_until(lambda: shop.command(request))["operationTime"]


def restart_all(members):
    for member in members.members:
        member.stop()
        members.start()


def test_a_time_before_the_upgrade_is_refused_and_a_later_one_is_found(make_set, tmp_path):
    member = old_member(make_set, "orders", tmp_path)
    before = bson.decode(volume("times.bson", tmp_path).read_bytes())["before the last order"]
    member.set.start()
    after = insert(member.client.shop, 2)
    for restarts in (False, True):
        if restarts:
            member.stop()
            member.set.start()
        orders = member.client.shop.orders
        for since in before:
            with refused(286):
                take(orders.watch(start_at_operation_time=since), 1)
        assert orders.watch(start_at_operation_time=after).next()["documentKey"] == {"_id": 2}


def test_an_absent_member_does_not_hide_a_time_that_the_log_still_has(make_set):
    members = make_set(3, flags=SHORT_RETENTION)
    outrun_retention(members)
    since = insert(members.client.shop, 0)
    members.client.shop.orders.insert_one({"_id": 1})
    wait_until(lambda: members.client.shop.command("ping")["operationTime"].time > since.time)
    restart_all(members)
    members.followers()[0].kill()
    with members.leader().client.shop.orders.watch(start_at_operation_time=since) as stream:
        assert [event["documentKey"]["_id"] for event in take(stream, 2)] == [0, 1]


def test_a_lookup_by_another_stream_hides_no_event(db):
    def watch(status, **options):
        return db.c.watch([{"$match": {"fullDocument.status": status}}], "updateLookup", **options)

    db.c.insert_one({"_id": 0, "status": "open"})
    with watch("void") as other:
        token = other.resume_token
        db.c.update_one({"_id": 0}, {"$set": {"total": 100}})
        db.c.insert_one({"_id": 1, "status": "void"})
        assert take_through(other, 1) == []
        db.c.update_one({"_id": 0}, {"$set": {"status": "paid"}})
        db.c.insert_one({"_id": 2, "status": "paid"})
        with watch("paid", resume_after=token) as stream:
            assert len(take_through(stream, 2)) == 2


def test_an_older_member_gives_its_history(make_set, older):
    members = make_set(2, start=False)
    reader, holder = members.members
    reader.flags = [*reader.flags, *SHORT_RETENTION]
    holder.binary = older
    shop = members.start().client.shop
    wait_until(lambda: shop.orders.watch().close() is None, "the first entries")
    since = insert(shop, 0)
    first = segments(reader)[-1]
    wait_until(lambda: write_padding(members) or not first.exists(), "the reader's trim")
    orders = reader.client.shop.orders
    with wait_until(lambda: orders.watch(start_at_operation_time=since)) as stream:
        assert stream.next()["documentKey"] == {"_id": 0}
