"""What a restore or a mirror cannot tell about a user or a stored result."""

from known_bugs import known_bug
from mongodb import MongoSet


def restore_users(source, target):
    admin = target.client.admin
    admin.tempusers.insert_many(source.client.admin.system.users.find())
    merge = {"_mergeAuthzCollections": 1, "tempUsersCollection": "admin.tempusers", "db": "shop"}
    return admin.command(merge, check=False)


@known_bug("KB763", "mongorestore builds no index once the merge of its users has failed")
def test_a_user_with_an_unknown_role_does_not_end_a_restore(make_set):
    source, target = make_set(1, kind=MongoSet), make_set(1)
    roles = [{"role": "hostManager", "db": "admin"}]
    source.client.shop.command("createUser", "app", pwd="x", roles=roles)
    assert restore_users(source, target)["ok"]


@known_bug("KB1275", "a stored result does not name its collection")
def test_a_result_of_another_database_with_an_equal_id_stays_behind(make_set, make_mirror):
    old, new = make_set(1, name="old"), make_set(1, name="new")
    old.client.shop.c.insert_one({"_id": 1})
    old.client.payroll.c.insert_one({"_id": 1, "iban": "SECRET"})
    old.client.payroll.c.find_one_and_update({}, {"$inc": {"n": 1}})
    make_mirror(old, new, "--db", "shop").start().following().finish()
    assert "SECRET" not in str(new.client.admin.command("exportWriteResults"))
