"""Who may define views, bypass validators and rename collections."""

from locked_set import make_locked_set
from refusals import refused

UNAUTHORIZED = 13


def test_each_needs_its_right_on_every_database_that_it_touches(make_set, tmp_path):
    members = make_locked_set(make_set, tmp_path, 1)
    root = members.client

    def user(name, **roles):
        granted = [{"role": role, "db": database} for database, role in roles.items()]
        root.admin.command("createUser", name, pwd="a-long-password", roles=granted)
        return members.new_client(username=name, password="a-long-password")

    clerk = user("clerk", shop="readWrite", books="read")
    root.books.c.insert_one({})
    for source, target in [("books.c", "shop.d"), ("shop.c", "books.d"), ("books.c", "books.d")]:
        with refused(UNAUTHORIZED):
            clerk.admin.command("renameCollection", source, to=target)
    with refused(UNAUTHORIZED):
        clerk.books.command("create", "v", viewOn="c")

    clerk.shop.plain.insert_one({}, bypass_document_validation=True)
    clerk.shop.create_collection("c", validator={"a": 1}).rename("d")
    with refused(UNAUTHORIZED):
        clerk.shop.d.insert_one({}, bypass_document_validation=True)
    root.shop.d.insert_one({}, bypass_document_validation=True)
    assert clerk.shop.create_collection("v", viewOn="d").count_documents({}) == 1


def test_a_rename_reveals_no_deleted_value(make_set, tmp_path):
    """KB1361"""
    members = make_locked_set(make_set, tmp_path, 1)
    root = members.client

    def jobs_seen_from(database):
        login = {"username": "reader", "password": "secret", "authSource": database}
        return str(members.new_client(**login).admin.command("listJobs", all=True)["jobs"])

    for database in (root.shop, root.vault):
        database.command("createUser", "reader", pwd="secret", roles=["read"])
    root.vault.people.insert_many({"iban": "private"} for _ in range(2))
    with refused(11000):
        root.vault.people.create_index("iban", unique=True)
    root.vault.people.update_many({}, {"$unset": {"iban": 1}})
    for source, target in [("vault.people", "shop.people"), ("shop.people", "shop.clients")]:
        root.admin.command("renameCollection", source, to=target)
        assert "private" not in jobs_seen_from("shop")
        assert "private" in jobs_seen_from("vault")
