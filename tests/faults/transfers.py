"""Transactions that move money between accounts, which lie among the invoices that jobs work on.

Each takes the next number from one counter and leaves a *receipt* with it. So receipts give the
balances after every number, and a snapshot that shows the counter must show exactly those.
"""

import uuid

from pymongo import ReadPreference, ReturnDocument
from writers import DATABASE

ACCOUNTS = [f"account-{i}" for i in range(3)]  # In each collection.
EVERY_ACCOUNT = {"firm": {"$lt": 0}}  # No filter for invoices or sheets matches one.
COUNTER = {"_id": "receipts"}


class Transfers:
    def __init__(self, recorder, collections):
        self._recorder, self._collections = recorder, collections

    def load(self, sender):
        for collection in self._collections:
            accounts = [{"_id": a, "serial": a, "firm": -1, "balance": 0} for a in ACCOUNTS]
            sender.send({"insert": collection, "documents": accounts})
        sender.send({"insert": "counters", "documents": [COUNTER | {"n": 0}]})

    def transfer(self, client, rng):
        database = client[DATABASE]
        ends = [(rng.choice(self._collections), rng.choice(ACCOUNTS)) for _ in range(2)]
        amount, token = rng.randrange(1, 100), uuid.uuid4().hex

        def move(session):
            # It writes what it has read, which loses an update unless conflicts are found.
            for (collection, id_), change in zip(ends, (-amount, amount), strict=True):
                balance = database[collection].find_one(id_, session=session)["balance"] + change
                values = {"balance": balance, "firm": -1 - balance % 7}
                database[collection].update_one({"_id": id_}, {"$set": values}, session=session)
            number = database.counters.find_one_and_update(
                COUNTER, {"$inc": {"n": 1}}, return_document=ReturnDocument.AFTER, session=session
            )["n"]
            names = ["/".join(end) for end in ends]
            # Not under its number: that key would make every two transfers conflict, bug or no bug.
            receipt = {"number": number, "token": token, "ends": names, "amount": amount}
            database.receipts.insert_one(receipt, session=session)
            return number

        with self._recorder.request("transfer", 5, token=token) as event:
            with client.start_session() as session:
                event["number"] = session.with_transaction(move)

    def report(self, client, in_transaction):
        """Several queries that must add up: on the leader in a transaction, or on any members."""
        preference = ReadPreference.PRIMARY if in_transaction else ReadPreference.NEAREST
        database = client.get_database(DATABASE, read_preference=preference)
        with self._recorder.request("report", 3, leader=in_transaction) as event:
            with client.start_session(snapshot=not in_transaction) as session:
                if in_transaction:
                    session.start_transaction()
                event["number"] = database.counters.find_one(COUNTER, session=session)["n"]
                event["balances"] = {
                    f"{name}/{account['_id']}": account["balance"]
                    for name in self._collections
                    for account in database[name].find(EVERY_ACCOUNT, session=session)
                }
                event["receipts"] = database.receipts.count_documents({}, session=session)

    def read_receipts(self, client):
        with self._recorder.request("receipts", 60) as event:
            event["receipts"] = list(client[DATABASE].receipts.find({}, {"_id": 0}).sort("number"))
            event["accounts"] = len(self._collections) * len(ACCOUNTS)
        return "error" not in event
