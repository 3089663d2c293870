"""A follower that lacks a committed index, and where long reads must wait."""

from concurrent.futures import ThreadPoolExecutor

from harness import TIMEOUT, wait_until
from job_tools import BY_FIRM, Invoices
from pymongo.errors import PyMongoError

ENDLESS = {"$expr": {"$lt": [{"$sum": {"$range": [0, {"$add": [1_000_000, "$firm"]}]}}, 0]}}
READERS = 8  # Each holds much memory, and together they take every place for that.
HEAVY = {"size": {"$size": {"$range": [0, 300_000]}}}


def test_it_sends_its_readers_to_another_follower_for_as_long_as_there_is_one(make_set):
    members = make_set(3)
    invoices = Invoices(members, count=4000)
    slow = members.followers()[0]
    invoices.commit_without(slow, BY_FIRM)
    invoices.database.endless.insert_many({"firm": i} for i in range(20_000))
    members.wait_until_caught_up()
    wait_until(lambda: members.leader() is not slow, "a leader that has the index")
    (other,) = set(members.followers()) - {slow}

    def prefer_slow(servers):
        return [server for server in servers if server.address[1] == slow.port] or servers

    def endless_reads():
        running = slow.client.admin.command("currentOp")["inprog"]
        return [each["opid"] for each in running if each.get("ns") == "shop.endless"]

    direct = [
        slow.new_client(readPreference="primaryPreferred", appName=f"report{i}").shop.endless
        for i in range(READERS)
    ]
    reader = members.new_client(readPreference="secondary", server_selector=prefer_slow)
    wait_until(lambda: reader.admin.command("ping") and len(reader.secondaries) == 2)

    def read_and_look():
        try:
            found = list(
                reader.shop.invoices.find({"firm": 3}, let=HEAVY, max_time_ms=TIMEOUT * 500)
            )
        except PyMongoError as error:  # For wait_until that would only mean "not yet".
            raise AssertionError(error) from error
        expected = [each for each in invoices.model.values() if each["firm"] == 3]
        assert sorted(found, key=lambda each: each["_id"]) == expected
        return slow.role() is None

    with ThreadPoolExecutor(READERS) as pool:
        reads = [pool.submit(each.find_one, ENDLESS) for each in direct]

        def all_killed():
            for number in endless_reads():
                slow.client.admin.command("killOp", op=number)
            return all(read.done() for read in reads)

        try:
            wait_until(lambda: len(endless_reads()) == READERS, "the endless reads")
            wait_until(read_and_look, "the slow follower to step aside")
            assert invoices.on(slow).find_one({"_id": 0}) == invoices.model[0]
        finally:
            wait_until(all_killed)
    other.kill()
    wait_until(slow.role, "the last follower to serve", timeout=TIMEOUT / 4)
