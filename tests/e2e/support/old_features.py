"""The kinds of stored data that release 0.6.0 added, for the fixtures of old_directories.py.

Fixtures hold what `answers` gave when they were written, so its questions must not change.
"""

import bson
import pytest
from bson.raw_bson import RawBSONDocument
from harness import wait_until
from pymongo.errors import DuplicateKeyError, WriteError

RAW = bson.CodecOptions(document_class=RawBSONDocument)
# Trimmed log goes into the history, and a fixture's never grows too old.
KEEP_HISTORY = ["--log-retention-mb", "1", "--history-hours", "800000"]
CASELESS = {"locale": "en", "strength": 2}
SWEDISH = {"locale": "sv", "numericOrdering": True}
NAMES = ["Åsa", "zoe", "Zoë", "Örjan", "anna", "Émile", "item 10", "item 9", "李", "Weiß"]
MEMOS = [
    ("english", "The invoices were paid after running late"),
    ("english", "A runner pays for café deliveries"),
    ("german", "Die Rechnungen wurden verspätet bezahlt"),
    ("french", "Les factures sont payées"),
    ("russian", "Счета оплачены вовремя"),
]
SEARCHES = [
    ("english", "run"),
    ("english", "cafe -late"),
    ("english", '"were paid"'),
    ("german", "Rechnung"),
    ("french", "facture"),
    ("russian", "счет"),
]


def customer(number):
    language, memo = MEMOS[number % len(MEMOS)]
    name = NAMES[number * 7 % len(NAMES)]
    fields = {"name": name, "email": f"User{number}@Example.com", "credit": number}
    return {"_id": number, **fields, "language": language, "memo": memo}


def fill(member):
    """Returns the token from which a stream gives the changes of the customers."""
    crm = member.client.crm
    customers = crm.create_collection(
        "customers",
        validator={"$jsonSchema": {"required": ["name"], "properties": {"credit": {"minimum": 0}}}},
        changeStreamPreAndPostImages={"enabled": True},
    )
    with customers.watch() as stream:
        stream.try_next()
        token = stream.resume_token
    customers.insert_many(customer(number) for number in range(40))
    customers.create_index("email", unique=True, collation=CASELESS)
    customers.create_index("name", collation=SWEDISH)
    customers.create_index([("name", "text"), ("memo", "text")], weights={"name": 5})
    crm.create_collection("drafts", collation=CASELESS).insert_many({"_id": n} for n in NAMES)
    crm.drafts.rename("tags")
    crm.command("create", "good", viewOn="customers", pipeline=[{"$match": {"credit": {"$gt": 9}}}])
    crm.command("create", "sorted", viewOn="tags", pipeline=[], collation=CASELESS)
    change(member, 0)
    return token


def fill_history(member):
    """Writes padding that compresses well, until the log so far is in a compressed file."""

    def compressed():
        member.client.padding.pages.insert_one({"text": " " * 500_000})
        return any((member.dir / "log" / "history").glob("*.zst"))

    wait_until(compressed, "a compressed file of history")
    member.client.drop_database("padding")


def change(member, number):
    """Each kind of write, some of them in a transaction, and a change of the catalog."""
    crm = member.client.crm
    crm.customers.update_one({"_id": number}, {"$set": {"memo": "ran"}, "$inc": {"credit": 50}})
    crm.customers.replace_one({"_id": 10 + number}, customer(10 + number) | {"name": "Ärla"})
    with member.client.start_session() as session, session.start_transaction():
        crm.customers.insert_one(customer(100 + number), session=session)
        crm.customers.update_one({"_id": 100 + number}, {"$unset": {"memo": 1}}, session=session)
        crm.customers.delete_one({"_id": 20 + number}, session=session)
    pipeline = [{"$match": {"credit": {"$gt": 10 + number}}}]
    crm.command("collMod", "good", viewOn="customers", pipeline=pipeline)


def answers(member):
    """The bytes of each question's documents."""
    crm = member.client.get_database("crm", RAW)
    customers, by_id, score = crm.customers, [("_id", 1)], {"score": {"$meta": "textScore"}}
    cursors = [
        customers.find(sort=by_id),
        customers.find({"email": "user7@example.COM"}, collation=CASELESS, hint="email_1"),
        customers.find({"name": {"$gt": "z"}}, collation=SWEDISH, hint="name_1", sort=by_id),
        customers.find({}, {"_id": 0, "name": 1}, collation=SWEDISH, hint="name_1").sort("name"),
        crm.tags.find({"_id": "ÅSA"}),
        crm.sorted.find(sort=by_id),
        crm.good.find(sort=by_id),
    ]
    for language, words in SEARCHES:
        search = {"$text": {"$search": words, "$language": language}}
        cursors.append(customers.find(search, score, sort=by_id))
    return [[bytes(document.raw) for document in cursor] for cursor in cursors]


def definitions(member):
    crm = member.client.crm
    options = {each["name"]: each["options"] for each in crm.list_collections()}
    return {"options": options, "indexes": [dict(each) for each in crm.customers.list_indexes()]}


def events(member, token):
    """The bytes of the customers' events, up to the last of `change(member, 1)`."""
    images = {"full_document": "whenAvailable", "full_document_before_change": "whenAvailable"}
    customers, found = member.client.crm.get_collection("customers", RAW), []
    with customers.watch(resume_after=token, **images) as stream:
        for event in stream:
            found.append(bytes(event.raw))
            if event["documentKey"]["_id"] == 21 and event["operationType"] == "delete":
                break
    return found


def record(member):
    return {"answers": answers(member), "definitions": definitions(member)}


def check(member, recorded):
    assert all(recorded["answers"])
    assert answers(member) == recorded["answers"]
    assert definitions(member) == recorded["definitions"]
    for name in ("customers", "tags"):
        report = member.client.crm.command("validate", name)
        assert report["valid"], report


def check_rules(crm):
    """The validator and the collated keys still refuse writes, and new ones are indexed."""
    with pytest.raises(WriteError, match="121"):
        crm.customers.insert_one(customer(200) | {"credit": -1})
    with pytest.raises(DuplicateKeyError):
        crm.customers.insert_one(customer(200) | {"email": "USER7@example.com"})
    with pytest.raises(DuplicateKeyError):
        crm.tags.insert_one({"_id": "ANNA"})
    crm.customers.insert_one(customer(200))
    assert 200 in crm.customers.distinct("_id", {"$text": {"$search": "run"}})
    crm.customers.delete_one({"_id": 200})
