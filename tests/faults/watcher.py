"""Records what every member says of its jobs and indexes."""

import time

from pymongo import ReadPreference
from writers import DATABASE

JOB_FIELDS = ("id", "phase", "percent", "docsDone", "docsRedone", "resumes", "checkpointAgeSeconds")
FRESH_SECONDS = 2


class Watcher:
    def __init__(self, recorder):
        self._recorder = recorder
        self.clients = {
            host: recorder.client(host, heartbeatFrequencyMS=500) for host in recorder.hosts
        }
        self.kinds = {}  # Of jobs, by id.
        self._latest = {}

    def sample(self, host):
        with self._recorder.request("jobs", 2, host=host) as event:
            jobs = self.clients[host].admin.command("listJobs")["jobs"]
            event["jobs"] = [{field: job.get(field) for field in JOB_FIELDS} for job in jobs]
        self._latest[host] = event
        return event.get("jobs", [])

    def phases(self, host):
        """The phase of each of the member's unfinished jobs, by id. Nothing if it is silent."""
        event = self._latest.get(host)
        if event is None or time.monotonic() - event["end"] > FRESH_SECONDS:
            return {}
        return {job["id"]: job["phase"] for job in event.get("jobs", [])}

    def places(self, host):
        """The (kind of job, phase) pairs that a fault on this member would hit now."""
        phases = self.phases(host)
        return {(self.kinds[job], phases[job]) for job in phases if job in self.kinds}

    def command(self, host, name, collection):
        """Asks one member, which first learns from the leader what has been committed."""
        preference = ReadPreference.PRIMARY_PREFERRED
        return self.clients[host][DATABASE].command(name, collection, read_preference=preference)

    def validate(self, host, collection):
        """Returns the indexes that the member checked, or None if it gave no answer."""
        with self._recorder.request("validate", 30, collection=collection) as event:
            reply = self.command(host, "validate", collection)
            event.update(valid=reply["valid"], keys=reply["keysPerIndex"])
            if not reply["valid"]:
                event["reply"] = reply
        return event.get("keys")
