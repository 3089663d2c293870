"""What release 0.5.2 left on disks, at the moments that some tests need. It is in tests/fixtures.

To record it again:  UNDERWAY=BINARY_OF_0.5.2 python tests/e2e/support/old_volumes.py
"""

import datetime
import json
import shutil
import tarfile
import tempfile
import time
from pathlib import Path

import bson
from harness import ReplicaSet, clear_marks, underway, wait_until
from old_directories import FIXTURES, FLAGS, PORT, unpack

NAME = "volumes-release-0.5.2"


def volume(name, folder):
    """The path of one of those that `record` saves."""
    return unpack(NAME, folder) / name


def old_member(make_set, name, folder):
    """The stopped member of a set of one, on such a directory. Only a direct client reaches it."""
    (member,) = make_set(1, FLAGS, start=False).members
    member.restore_dir(volume(name, folder))
    return member


def direct_uri(member):
    return f"mongodb://{member.address}/?directConnection=true"


def record_directories(members, saved):
    (member,) = members.members

    def run(name, *writes):
        clear_marks(PORT)
        members.start()
        for ns, key in writes:
            database, collection = ns.split(".")
            member.client[database][collection].insert_one({"_id": key})
        member.stop()
        shutil.copytree(member.dir, saved / name, ignore=shutil.ignore_patterns("RESERVE"))

    run("first", ("shop.written", 0))
    run("undone", ("shop.written", "undone"))
    member.restore_dir(saved / "first")
    run("later", *(("shop.written", number) for number in range(1, 50)))
    member.wipe()
    run("reserved", ("config.settings", 1), ("config.settings2", 1))

    member.wipe()
    clear_marks(PORT)
    members.start()
    first = member.client.shop.command("insert", "orders", documents=[{"_id": 0}])
    times = [first["operationTime"], bson.Timestamp(int(time.time()) + 1, 0)]
    time.sleep(1)
    member.stop()
    run("orders", ("shop.orders", 1))
    (saved / "times.bson").write_bytes(bson.encode({"before the last order": times}))


def record_backups(sets, saved):
    """Two at one position, whose only notes differ, and one with a TTL index."""
    for name, members in sets.items():
        members.start().client.shop.notes.insert_one({"_id": name})

    def back_up(name, members):
        shutil.rmtree(saved / name, ignore_errors=True)
        result = underway("backup", saved / name, "--json", "--uri", members.uri)
        return json.loads(result.stdout)["position"]

    def level():
        positions = {name: back_up(name, members) for name, members in sets.items()}
        sets[min(sets, key=positions.get)].client.shop.notes.update_one({}, {"$inc": {"n": 1}})
        return len(set(positions.values())) == 1

    wait_until(level, "two backups at one position")
    members = sets["backup a"]
    members.client.shop.drafts.create_index("saved", expireAfterSeconds=3600)
    members.client.shop.drafts.insert_one({"saved": datetime.datetime.now(datetime.UTC)})
    back_up("backup with expiry", members)


def record():
    with tempfile.TemporaryDirectory() as scratch:
        saved = Path(scratch, "saved")
        named = ReplicaSet(Path(scratch, "named"), 1, FLAGS)
        sets = {name: ReplicaSet(Path(scratch, name), 1) for name in ("backup a", "backup b")}
        record_directories(named, saved)
        record_backups(sets, saved)
        for members in (named, *sets.values()):
            members.close()
        with tarfile.open(FIXTURES / f"{NAME}.tar.xz", "w:xz") as archive:
            for path in sorted(saved.iterdir()):
                archive.add(path, path.name)


if __name__ == "__main__":
    record()
