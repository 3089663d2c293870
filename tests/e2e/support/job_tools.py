"""For the tests of builds and migrations: invoices, traffic, and catching a job in a phase."""

import os
import random
import threading
from functools import partial
from itertools import groupby
from pathlib import Path

from driver_tools import ready_indexes
from harness import wait_until
from pymongo import DeleteOne, IndexModel, ReplaceOne
from pymongo.errors import PyMongoError

DOCUMENTS = 8000
RATE = 1000  # Documents a second, so that each phase lasts eight seconds.
PHASES = {"scan": (0, 60), "merge": (60, 90), "drain": (90, 98), "verdict": (98, 99)}  # Percents.

BY_FIRM = IndexModel([("firm", 1), ("total", -1)], name="by_firm")
BY_TAG = IndexModel("tags", name="by_tag")
BY_SERIAL = IndexModel("serial", name="by_serial", unique=True)


def invoice(number, rng):
    return {
        "_id": number,
        "firm": rng.randrange(20),
        "total": rng.randrange(10**6),
        "serial": f"no-{number}",
        "tags": rng.sample(range(30), rng.randrange(3)),
    }


class Invoices:
    """A collection, and the documents that it must hold. As a context, it runs traffic."""

    def __init__(self, replica_set, name="invoices", count=DOCUMENTS):
        self.set = replica_set
        self.name = name
        self.database = replica_set.client.shop
        self.collection = self.database[name]
        self.rng = random.Random(name)
        self.model = {number: invoice(number, self.rng) for number in range(0, 2 * count, 2)}
        self.ids = range(2 * count + count // 10)
        self.writes = 0
        self.rest = 0.02  # Seconds between batches of traffic.
        self._stop = threading.Event()
        self._thread = None
        self.collection.insert_many(self.model.values())

    def on(self, member):
        return member.client.shop[self.name]

    def write_batch(self):
        """Replaces, inserts and deletes. The batch is repeated until it is acknowledged."""
        batch = []
        for number in self.rng.sample(self.ids, 50):
            if self.rng.random() < 0.25:
                self.model.pop(number, None)
                batch.append(DeleteOne({"_id": number}))
            else:
                self.model[number] = invoice(number, self.rng)
                batch.append(ReplaceOne({"_id": number}, self.model[number], upsert=True))
        # The driver sends these same commands for one mixed call, but may stop early (KB351).
        for kind, group in groupby(batch, type):
            run = list(group)
            result = wait_until(partial(self.collection.bulk_write, run), "a batch of writes")
            assert kind is DeleteOne or result.matched_count + result.upserted_count == len(run)
        self.writes += len(batch)

    def await_writes(self, count):
        goal = self.writes + count
        wait_until(lambda: self.writes >= goal, f"{count} more writes")

    def __enter__(self):
        def run():
            while not self._stop.wait(self.rest):
                self.write_batch()

        self._stop.clear()
        self._thread = threading.Thread(target=run, daemon=True)
        self._thread.start()
        return self

    def __exit__(self, failure, *_):
        assert failure or self._thread.is_alive(), "the traffic failed"
        self._stop.set()
        if not failure:
            self._thread.join()

    def build(self, *indexes, rate=RATE):
        specs = [index.document for index in indexes]
        reply = self.database.command(
            "createIndexes", self.name, indexes=specs, docsPerSecond=rate, wait=False
        )
        return Job(self.set, reply["jobId"])

    def commit_without(self, slow, *indexes):
        """Commits a build that one member, which then catches up with the log, has barely begun."""
        slow.kill()
        # The member never sees the job at a rate that would let it finish during replay.
        job = self.build(*indexes, rate=2 * RATE)
        for member in self.set.running():
            job.await_phase(member, "done")
        job.limit(1)
        self.set.start()
        return job

    def migrate(self, to, rate=RATE):
        clustering = {"clusterBy": "firm"} if to == 2 else {}
        reply = self.database.command("migrate", self.name, to=to, docsPerSecond=rate, **clustering)
        return Job(self.set, reply["jobId"])

    def index_names(self, member):
        return ready_indexes(self.on(member))

    def format_on(self, member):
        return member.client.shop.command("collStats", self.name)["storageFormat"]

    def check_answers(self, member):
        """Compares queries that the indexes could serve with the model. No traffic may run."""
        documents = [self.model[number] for number in sorted(self.model)]
        for query, matches in [
            ({"firm": 3}, lambda d: d["firm"] == 3),
            ({"firm": 4, "total": {"$lt": 10**5}}, lambda d: d["firm"] == 4 and d["total"] < 10**5),
            ({"tags": 7}, lambda d: 7 in d["tags"]),
            # Two different elements may meet the two bounds.
            (
                {"tags": {"$gt": 27, "$lt": 2}},
                lambda d: d["tags"] and max(d["tags"]) > 27 and min(d["tags"]) < 2,
            ),
            ({"serial": {"$gte": "no-99"}}, lambda d: d["serial"] >= "no-99"),
        ]:
            found = sorted(self.on(member).find(query), key=lambda d: d["_id"])
            assert found == list(filter(matches, documents)), f"{query} on {member}"

    def check(self, *indexes):
        """Every running member comes to hold the model's documents and exactly these indexes."""
        names = {index.document["name"] for index in indexes}
        self.set.wait_until_caught_up()
        for member in self.set.running():
            wait_until(lambda m=member: self.index_names(m) == names, f"{names} on {member}")
            validation = member.client.shop.command("validate", self.name)
            assert validation["valid"], validation
            assert set(validation["keysPerIndex"]) == names | {"_id_"}
            assert {d["_id"]: d for d in self.on(member).find()} == self.model
            self.check_answers(member)


class Job:
    def __init__(self, replica_set, job_id):
        self.set = replica_set
        self.id = job_id

    def on(self, member):
        """What the member says of the job, once it knows of it."""
        return wait_until(
            lambda: next((job for job in member.jobs(all=True) if job["id"] == self.id), None),
            f"job {self.id} on {member}",
        )

    def control(self, action, **options):
        admin = self.set.client.admin
        wait_until(lambda: admin.command("controlJob", self.id, action=action, **options), action)

    def limit(self, rate):
        self.control("limit", docsPerSecond=rate)

    def wait(self, member, condition, what):
        def reached():
            job = self.on(member)
            return job if condition(job) else None

        try:
            return wait_until(reached, f"{what} on {member}", interval=0.02)
        except (AssertionError, PyMongoError) as error:
            raise AssertionError(f"{error}; the job is {self.on(member)}") from error

    def await_phase(self, member, phase):
        return self.wait(member, lambda job: job["phase"] == phase, phase)

    def await_end(self, phase="done"):
        if phase == "done":
            self.limit(0)
        return [self.await_phase(member, phase) for member in self.set.running()]

    def hold(self, member, phase, share=0.25):
        """Lets the member get this far into a phase, then slows every member to a crawl."""
        low, high = PHASES[phase]
        self.limit(RATE)
        self.wait(member, lambda job: job["percent"] >= low + share * (high - low), phase)
        self.limit(1)
        job = self.on(member)
        assert job["phase"] == phase, job
        return job

    def await_checkpoint(self, member):
        """Returns once a checkpoint that began after this call is durable."""
        for _ in range(2):
            ages = [self.on(member).get("checkpointAgeSeconds", float("inf"))]

            def is_newer(job, ages=ages):
                ages.append(job.get("checkpointAgeSeconds", float("inf")))
                return ages[-1] < ages[-2]

            self.wait(member, is_newer, "a checkpoint")

    def crash_in(self, phase, victims):
        """Kills members halfway through a phase. The first must resume from its checkpoint."""
        watched = victims[0]
        durable = self.hold(watched, phase)
        self.await_checkpoint(watched)
        before = self.hold(watched, phase, share=0.5)
        for member in victims:
            member.kill()
        self.set.start()
        after = self.on(watched)
        assert after["phase"] == phase
        assert after["resumes"] == before["resumes"] + 1
        assert after["percent"] >= before["percent"] and after["docsDone"] >= before["docsDone"]
        low, high = PHASES[phase]
        at_risk = (after["percent"] - durable["percent"]) / (high - low) * after["docsTotal"]
        assert after["docsRedone"] - before["docsRedone"] <= at_risk + 10

    def crash_in_every_phase(self, invoices, choose_victims):
        for phase in ("scan", "merge", "drain"):
            self.crash_in(phase, choose_victims())
            if phase == "merge":
                invoices.await_writes(DOCUMENTS)  # What the drain will have to do.


def unique_build_behind_a_paused_one(members):
    """Of three members one is dead, and one lacks the paused job's index. Returns both jobs."""
    invoices = Invoices(members, count=DOCUMENTS // 2)
    slow = members.followers()[0]
    paused = invoices.commit_without(slow, BY_SERIAL)
    paused.control("pause")
    paused.wait(slow, lambda job: job.get("note") == "paused", "the pause")
    paused.limit(0)
    next(each for each in members.followers() if each is not slow).kill()
    return paused, Invoices(members, "other", count=1).build(BY_SERIAL, rate=0)


def files_of(member, suffix):
    """Unlike rglob, it does not mind a folder that a migration removes meanwhile."""
    walk = os.walk(member.dir)
    return [
        Path(folder, name) for folder, _, names in walk for name in names if name.endswith(suffix)
    ]


def run_files(member):
    return files_of(member, ".run")


def make_leader(replica_set, member):
    def leads():
        if replica_set.leader() is not member:
            replica_set.leader().client.admin.command("replSetStepDown", 1, target=member.address)
        return member.role() == "leader"

    wait_until(leads, f"{member} to lead")
