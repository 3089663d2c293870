"""A stream follows a transaction that rewrites one large document many times."""

import os

from known_bugs import known_bug

VERSIONS = 30


@known_bug("KB1212", "a stream silently gets only the net changes of a very large transaction")
def test_a_stream_gives_every_write_of_a_large_transaction(make_set):
    client = make_set(1).client
    scans = client.shop.scans
    scans.insert_one({"_id": 1})

    def rewrite(session):
        for version in range(1, VERSIONS + 1):
            scan = {"version": version, "bytes": os.urandom(1 << 20)}
            scans.replace_one({"_id": 1}, scan, session=session)

    seen = []
    with scans.watch([{"$project": {"fullDocument.version": 1}}]) as stream:
        with client.start_session() as session:
            session.with_transaction(rewrite)
        while VERSIONS not in seen:
            seen.append(next(stream)["fullDocument"]["version"])
    assert seen == list(range(1, VERSIONS + 1))
