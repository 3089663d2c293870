"""Sets of real MongoDB servers, which `make mongodb` installs."""

import contextlib
import os
import shutil
from pathlib import Path

from harness import ROOT, TIMEOUT, Member, ReplicaSet, lack, wait_until

INSTALLED = Path(os.environ.get("MONGOD", ROOT / "build" / "mongodb" / "bin" / "mongod"))
MONGOD = str(INSTALLED) if INSTALLED.exists() else shutil.which("mongod")
SHELL = {"appname": "mongosh"}  # An operator may be connected under a mirror's login.
WITH_FAIL_POINTS = ["--setParameter", "enableTestCommands=1"]


class MongoMember(Member):
    def command_line(self):
        self.dir.mkdir(exist_ok=True)
        return [
            *(MONGOD, "--dbpath", str(self.dir), "--replSet", self.set.name),
            *("--bind_ip", "127.0.0.1", "--port", str(self.port), "--nounixsocket"),
            *("--wiredTigerCacheSizeGB", "0.25"),
            *("--wiredTigerEngineConfigString", "log=(file_max=10MB,prealloc=false)"),
            *("--setParameter", "ttlMonitorSleepSecs=1"),
            *("--setParameter", "periodicNoopIntervalSecs=1"),
            *self.flags,
        ]


class MongoSet(ReplicaSet):
    def __init__(self, *args, name="mongo", **options):
        if MONGOD is None:
            lack("needs MongoDB: install micromamba and run `make mongodb`")
        self.initiated = False
        super().__init__(*args, name=name, **options)

    def add_member(self):
        self.members.append(MongoMember(self, len(self.members), self.flags))
        return self.members[-1]

    def wait_until_healthy(self):
        if not self.initiated:
            self.initiated = True
            for member in self.members:
                wait_until(member._listens)
            config = {
                "_id": self.name,
                "members": [{"_id": each.index, "host": each.address} for each in self.members],
                "settings": {"electionTimeoutMillis": 2000, "heartbeatIntervalMillis": 300},
            }
            self.members[0].client.admin.command("replSetInitiate", config)
        super().wait_until_healthy()


@contextlib.contextmanager
def fail_point(members, name, **data):
    """Gives a function that waits until an operation stands at this point."""
    admin = members.client.admin
    count = admin.command("configureFailPoint", name, mode="alwaysOn", data=data)["count"]
    try:
        yield lambda: admin.command(
            "waitForFailPoint", name, timesEntered=count + 1, maxTimeMS=int(TIMEOUT * 1000)
        )
    finally:
        admin.command("configureFailPoint", name, mode="off")
