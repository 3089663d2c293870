"""Runs builds and migrations, one after another on each collection, and records how they end.

A job crawls while some member is in a phase that a fault has yet to hit.
"""

import contextlib
import time

from harness import wait_until
from hits import PHASES
from pymongo import ReadPreference
from pymongo.errors import OperationFailure, PyMongoError
from readers import WHOLE, Reader
from twins import Twins
from workers import PATIENCE
from writers import DATABASE, Sender

BY_SERIAL = {"name": "by_serial", "key": {"serial": 1}, "unique": True}
INDEXES = {
    "plain": {"name": "by_firm", "key": {"firm": 1, "total": -1, "book": 1}},
    "multikey": {"name": "by_tag", "key": {"tags": 1}},
    "unique": BY_SERIAL,
    "duplicate": BY_SERIAL,  # Begun while two documents have one serial.
}
BY_TICKET = {"name": "by_ticket", "key": {"ticket": 1}, "unique": True, "sparse": True}
FORMATS = {1: {}, 2: {"clusterBy": "firm"}}
CRAWL_SECONDS = 60  # For one phase.
BRISK_SECONDS = 2
WILD_SECONDS = [0, 0, 0.01, 0.5, 2, 4] * 2 + [20]  # The last spans several checkpoints.
UNLIMITED = 0
DRAIN_RATE = 2  # Side records a second.
MERGE_RATE = 50
WHOLE_SECONDS = 5
INDEX_NOT_FOUND = 27


class Operator:
    """Once the `aim` has no phase left to hit, jobs are of any kind and speed, and some are
    aborted, or gain or lose a duplicate, or meet a second job while they run."""

    def __init__(self, recorder, watcher, aim, client, rng, kind, documents):
        self._recorder, self._watcher, self._aim, self._rng = recorder, watcher, aim, rng
        self._database, self._admin = client[DATABASE], client.admin
        self._sender = Sender(recorder, client, rng)
        self._kind, self._documents = kind, documents
        self.collection = kind.replace(" ", "")
        self._format = {"to 1": 2, "to 2": 1}.get(kind) or rng.choice([1, 2])

    def create(self):
        self._order("create", storageFormat=self._format, **FORMATS[self._format])
        for index in (INDEXES["plain"], INDEXES["multikey"], BY_SERIAL, BY_TICKET):
            self._order("createIndexes", indexes=[index])

    def step(self):
        wild = self._aim.wild
        kind = self._rng.choice(list(PHASES)) if wild else self._kind
        if kind in INDEXES:
            self._build(kind, wild)
        else:
            self._migrate(wild)

    def _order(self, name, **options):
        def send():
            with self._recorder.request("order", None, name=name, options=options) as event:
                try:
                    event["reply"] = self._database.command(name, self.collection, **options)
                except OperationFailure as error:
                    if error.code != INDEX_NOT_FOUND:
                        raise
                    event["reply"] = error.details
            return event.get("reply")

        return wait_until(send, f"{name} on {self.collection}", PATIENCE)

    def _control(self, job, action, **options):
        """Returns whether the order was taken. It is refused once the job has ended."""
        with contextlib.suppress(PyMongoError):
            return self._admin.command("controlJob", job, action=action, **options)

    def _begin(self, kind, name, **options):
        """Returns the job's id, or None if a first attempt, whose reply was lost, has done it."""
        job = self._order(name, docsPerSecond=self._rate(CRAWL_SECONDS), **options).get("jobId")
        self._watcher.kinds[job] = kind
        self._recorder.note("job", id=job, kind=kind)
        return job

    def _build(self, kind, wild):
        twins = Twins(self._sender, self._rng, self.collection, self._documents)
        self._order("dropIndexes", index=INDEXES[kind]["name"])
        self._build_beside(twins, kind, wild)
        twins.remove()

    def _build_beside(self, twins, kind, wild):
        index, outcome = INDEXES[kind], {"serial": twins.serial}
        meddle = self._rng.choice([None, "abort", "twin", "mend", "migrate"]) if wild else None
        mend = meddle == "mend" and kind == "unique"
        if kind == "duplicate" or mend:
            outcome["twin"] = twins.fill()
        elif self._rng.random() < 0.5:
            twins.add()
        if (job := self._begin(kind, "createIndexes", indexes=[index], wait=False)) is None:
            return
        if mend:
            twins.remove(keep=1)
            del outcome["twin"]
            outcome["mended"] = "early" if self._is_early(job) else "late"

        def interfere():
            if meddle == "abort":
                outcome["cancelled"] = True
                self._control(job, "abort")
            elif meddle == "twin" and kind == "unique":
                outcome["twin"] = twins.fill()
            elif meddle == "migrate":
                self._migrate(wild)

        ends = self._follow(job, kind, wild, interfere)
        built = all(end["phase"] == "done" for end in ends.values())
        if built:
            outcome["uses"] = self._await_use(index["name"])
        if kind == "unique" and built and "twin" not in outcome:
            outcome["twin"] = twins.fill()
        for host, end in ends.items():
            end["ready"] = index["name"] in self._validate(host, [index["name"]] * built)
        self._recorder.note("outcome", id=job, kind=kind, ends=ends, **outcome)

    def _is_early(self, job):
        """Whether a majority now say that they have not finished the job's scan."""
        hosts = self._recorder.hosts
        samples = [self._watcher.sample(host) for host in hosts]
        phases = [each["phase"] for jobs in samples for each in jobs if each["id"] == job]
        return 2 * sum(phase in ("queued", "scan") for phase in phases) > len(hosts)

    def _migrate(self, wild):
        to = self._format = 3 - self._format
        kind = f"to {to}"
        if (job := self._begin(kind, "migrate", to=to, **FORMATS[to])) is None:
            return
        cancelled = wild and self._rng.random() < 0.25
        ends = self._follow(job, kind, wild, lambda: cancelled and self._control(job, "abort"))
        if any(end["phase"] == "aborted" for end in ends.values()):
            self._format = 3 - to
        for host in ends:
            self._await_format(host)
            self._validate(host, [BY_TICKET["name"]])
        self._recorder.note("outcome", id=job, kind=kind, ends=ends, cancelled=cancelled)

    def _rate(self, seconds):
        return max(1, int(self._documents / seconds))

    def _slowed_rate(self, kind, phases):
        """A drain has only the writes made during the merge to go through, so that slows too."""
        if self._aim.holds(kind, "drain") and "drain" in phases:
            return DRAIN_RATE
        if any(self._aim.holds(kind, phase) for phase in phases):
            return self._rate(CRAWL_SECONDS)
        if self._aim.holds(kind, "drain") and "merge" in phases:
            return max(MERGE_RATE, self._rate(CRAWL_SECONDS))
        return None

    def _follow(self, job, kind, wild, interfere):
        """Paces the job until it has ended on every member. Returns what each said."""
        seconds = self._rng.choice(WILD_SECONDS) if wild else BRISK_SECONDS
        brisk = self._rate(seconds) if seconds else UNLIMITED
        interfere_at = time.monotonic() + self._rng.uniform(0, 4 * seconds)
        rate, ends, deadline = None, {}, time.monotonic() + PATIENCE
        while len(ends) < len(self._recorder.hosts):
            assert time.monotonic() < deadline, f"job {job} ({kind}) ended only on {list(ends)}"
            phases = {host: self._watcher.phases(host).get(job) for host in self._recorder.hosts}
            if wanted := self._slowed_rate(kind, set(phases.values())):
                deadline = time.monotonic() + PATIENCE
            wanted = wanted or brisk
            if (
                any(phases.values())
                and wanted != rate
                and self._control(job, "limit", docsPerSecond=wanted)
            ):
                rate = wanted
            if rate == brisk and time.monotonic() > interfere_at:
                interfere()
                interfere_at, deadline = float("inf"), time.monotonic() + PATIENCE
            for host, phase in phases.items():
                if phase is None and host not in ends and (end := self._end_on(host, job)):
                    ends[host] = end
            time.sleep(0.05)
        return ends

    def _end_on(self, host, job):
        with self._recorder.request("ask", 0.3):
            for each in self._watcher.clients[host].admin.command("listJobs", all=True)["jobs"]:
                if each["id"] == job and each["phase"] in ("done", "aborted"):
                    return {field: each.get(field) for field in ("phase", "code", "error")}
        return None

    def _await_format(self, host):
        def switched():
            stats = self._watcher.command(host, "collStats", self.collection)
            return stats["storageFormat"] == self._format

        wait_until(switched, f"format {self._format} of {self.collection} on {host}", PATIENCE)

    def _validate(self, host, names):
        """Waits for a check that covers these indexes: a member that is wiped builds them anew."""

        def checked():
            keys = self._watcher.validate(host, self.collection)
            return keys if keys and set(names) <= set(keys) else None

        keys = wait_until(checked, f"{names} of {self.collection} on {host}", PATIENCE, 0.3)
        self._read_whole(host, WHOLE.keys() & keys)
        return keys

    def _read_whole(self, host, indexes):
        """So that the model judges every entry, and not only the product's own `validate`."""
        reader = Reader(self._recorder, self._rng, [], None, f"{self.collection} at {host}")
        target = (self._watcher.clients[host], ReadPreference.PRIMARY, self.collection)
        for index in indexes:
            reader.read(*target, WHOLE[index], "totals", index, timeout=WHOLE_SECONDS)

    def _await_use(self, name):
        """Returns how many answers have used the index, by members that have not restarted."""

        def uses():
            total = 0
            for client in self._watcher.clients.values():
                with self._recorder.request("ask", 2):
                    stats = client[DATABASE][self.collection].aggregate([{"$indexStats": {}}])
                    total += sum(each["accesses"]["ops"] for each in stats if each["name"] == name)
            return total

        time.sleep(self._rng.uniform(0, 4))
        return wait_until(uses, f"a query to use {name}", PATIENCE, 0.5)
