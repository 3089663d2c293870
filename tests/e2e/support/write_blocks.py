"""Which sets take writes, and an operator's dealings with the blocks of mirrors."""

from mirror_tools import BLOCKED
from mongodb import MongoSet
from pymongo.errors import OperationFailure


def move(make_mirror, source, target, *flags):
    mirror = make_mirror(source, target, *flags).start().following()
    mirror.finish()
    return mirror


def fails(mirror, *command):
    """Returns all that the command printed."""
    result = mirror.command(*command, check=False)
    assert result.returncode == 1, result.stdout
    return result.stdout + result.stderr


def blocks(members):
    return members.client.admin.command("listWriteBlocks")["cursor"]["firstBatch"]


def lift_by_hand(members):
    if isinstance(members, MongoSet):
        members.client.admin.command({"setUserWriteBlockMode": 1, "global": False})
    else:
        for block in blocks(members):
            members.client.admin.command("liftWriteBlock", block["name"])


def writers(*sets, database="shop", document=()):
    def takes_writes(members):
        collection = members.client[database].c
        try:
            collection.delete_one({"_id": collection.insert_one(dict(document)).inserted_id})
        except OperationFailure as error:
            if error.code != BLOCKED:
                raise
            return False
        return True

    return list(filter(takes_writes, sets))
