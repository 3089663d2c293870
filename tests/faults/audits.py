"""Compares the members at one pinned position, and reads a backup as a new set would."""

import json
import shutil
import time

from harness import ReplicaSet, underway, wait_until
from readers import EVERY_INVOICE
from workers import PATIENCE
from writers import DATABASE


class Auditor:
    def __init__(self, recorder, watcher, client, collections):
        self._recorder, self._watcher, self._client = recorder, watcher, client
        self._collections = collections

    def step(self):
        pin = wait_until(self._pin, "a pinned snapshot", PATIENCE)
        for host, client in self._watcher.clients.items():
            with self._recorder.request("hash", 10, pinned=pin["pinned"], host=host) as event:
                reply = client[DATABASE].command("dbHash", atPosition=pin["pinned"])
                event["hashes"] = reply["collections"]
        self._check_backup()

    def _pin(self):
        with self._recorder.request("ask", 5) as event:
            event["pinned"] = self._client.admin.command("pinSnapshot")["position"]
        return "pinned" in event and event

    def _check_backup(self):
        """The backup counts as one leader read of each collection, made while it was taken."""
        recorder, root = self._recorder, self._recorder.directory / "audit"
        start = time.monotonic()
        taken = underway("backup", root / "backup", "--uri", recorder.uri, "--json", check=False)
        times = {"start": start, "end": time.monotonic()}
        recorder.note("backup", taken=taken.returncode == 0, said=taken.stderr[:200])
        if taken.returncode == 0:
            labels = {"member": "backup", "session": "backup", "leader": True, **times}
            labels["position"] = json.loads(taken.stdout)["clusterTime"]
            self._read_backup(root, labels)
        shutil.rmtree(root, ignore_errors=True)

    def _read_backup(self, root, labels):
        restored = ReplicaSet(root, 1, name="restored")
        try:
            underway("restore", root / "backup", "--dir", restored.members[0].dir)
            database = restored.start().client[DATABASE]
            for name in self._collections:
                answer = list(database[name].find(EVERY_INVOICE))
                read = {"collection": name, "filter": EVERY_INVOICE, "form": "find"}
                self._recorder.note("read", answer=answer, **read, **labels)
                valid = database.command("validate", name)["valid"]
                self._recorder.note("validate", collection=name, valid=valid, member="backup")
        finally:
            restored.close()
