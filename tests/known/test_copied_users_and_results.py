"""What a restore cannot tell about a user."""

from known_bugs import known_bug
from mongodb import MongoSet


def restore_users(source, target):
    admin = target.client.admin
    admin.tempusers.insert_many(source.client.admin.system.users.find())
    merge = {"_mergeAuthzCollections": 1, "tempUsersCollection": "admin.tempusers", "db": "shop"}
    return admin.command(merge, check=False)


@known_bug("KB763", "mongorestore builds no index once the merge of its users has failed")
def test_a_user_that_must_be_refused_does_not_end_a_restore(make_set):
    source, target = make_set(1, kind=MongoSet), make_set(1)
    only_local = {"authenticationRestrictions": [{"clientSource": ["127.0.0.1"]}]}
    source.client.shop.command("createUser", "app", pwd="x", roles=["read"], **only_local)
    assert restore_users(source, target)["ok"]
