"""Requests whose answers depend on who asks, and how."""

from raw_wire import Raw


def connect_as(driver, member):
    """A raw connection whose handshake has named this driver."""
    connection = Raw(member)
    connection.command({"hello": 1, "client": {"driver": {"name": driver}}}, "admin")
    return connection


def ready_keys(collection):
    """Of the indexes that a directly connected member has. A leader read would wait."""
    any_member = {"$readPreference": {"mode": "nearest"}}  # PyMongo would send primaryPreferred.
    reply = collection.database.command("listIndexes", collection.name, **any_member)
    return {i["name"]: i["key"] for i in reply["cursor"]["firstBatch"] if i["name"] != "_id_"}


def ready_indexes(collection):
    return set(ready_keys(collection))
