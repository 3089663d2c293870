"""A true retry on a pool's spare connection passes for a second, equal write."""

import time

from bson import Int64
from driver_tools import connect_as
from known_bugs import known_bug
from transaction_tools import RawTransaction


@known_bug("KB1702", "a spare connection under 25 s old may have been opened for an equal write")
def test_a_pymongo_retry_on_a_young_spare_connection_gets_its_reply(make_set):
    member = make_set(1).leader()
    step = {"q": {"_id": 1}, "u": {"$inc": {"n": 1}}, "upsert": True}
    session = {"lsid": RawTransaction().fields["lsid"], "txnNumber": Int64(1)}
    write = {"update": "counters", "updates": [step]} | session
    with (
        connect_as("PyMongo|async", member) as silent,
        connect_as("PyMongo|async", member) as spare,
    ):
        reply = silent.command(write)
        time.sleep(2.5)  # A twin on a connection that was open would come sooner.
        assert spare.command(write).get("upserted") == reply["upserted"]
