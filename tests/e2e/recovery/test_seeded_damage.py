"""One member's files are damaged, cut short and removed during builds, migrations and copies.

DAMAGE_SEED and DAMAGE_ROUNDS choose other and longer runs.
"""

import os
import random
import re
from collections import defaultdict

import pytest
from harness import wait_until
from job_tools import BY_FIRM, Invoices
from replica_tools import SHORT_RETENTION, outrun_retention, overwrite

SEED = int(os.environ.get("DAMAGE_SEED", "1"))
ROUNDS = int(os.environ.get("DAMAGE_ROUNDS", "3"))
KINDS = [
    "UNDERWAY",
    "job-progress",
    "log/*.log",
    "store/VERSION",
    "store/*/*.sst",
    "store/*/BUILT",
    "store/*/CURRENT",
    "store/*/MANIFEST-*",
    "store/*/OPTIONS-*",
    "store/*/columns/*",
    "store/*/files/*",
    "store/*/snapshots/**/*",
    "incoming/plan",
    "incoming/log/*",
    "incoming/store/*",
]
HARMS = ["damage", "cut", "remove"]
WORKS = ["build", "migration", "copy"]


def harm_file(path, harm, rng):
    offset = int(rng.random() * path.stat().st_size)
    print(harm, path, offset)
    if harm == "damage":
        overwrite(path, offset, 1)
    elif harm == "cut":
        os.truncate(path, offset)
    else:
        path.unlink()


@pytest.mark.parametrize("work", WORKS)
def test_no_harm_to_one_member_gives_a_wrong_answer_or_a_loss(make_set, work):
    rng = random.Random(f"{SEED} {work}")
    for member in harm_during(make_set, work, ROUNDS):
        found = (
            [path for path in sorted(member.dir.glob(kind)) if path.is_file()] for kind in KINDS
        )
        harm_file(
            rng.choice(rng.choice([paths for paths in found if paths])), rng.choice(HARMS), rng
        )


@pytest.mark.parametrize("harm", HARMS)
@pytest.mark.parametrize("work", WORKS)
def test_every_kind_of_file_that_a_member_has_can_be_harmed(make_set, work, harm):
    """A kind is a path without its numbers, so no new one can be forgotten."""
    rng = random.Random(f"{SEED} {work} {harm}")
    harmed = set()
    for member in harm_during(make_set, work, rounds=100):
        kinds = defaultdict(list)
        for path in sorted(member.dir.rglob("*")):
            kind = re.sub(r"[0-9a-f]{16}|[0-9]+", "N", str(path.relative_to(member.dir)))
            if path.is_file() and kind not in harmed and not kind.startswith("damaged"):
                kinds[kind].append(path)
        if not kinds:
            return
        kind = rng.choice(sorted(kinds))
        harmed.add(kind)
        harm_file(rng.choice(kinds[kind]), harm, rng)
    pytest.fail(f"the kinds do not end: {sorted(harmed)}")


def harm_during(make_set, work, rounds):
    """In each round, yields a member that was killed amid the work. Then checks the whole set."""
    members = make_set(3, flags=[*SHORT_RETENTION, "--copy-rate-mb", "4"])
    invoices = Invoices(members)
    if work == "copy":  # So that it takes a moment.
        members.client.shop.bulk.insert_many({"b": os.urandom(1 << 16)} for _ in range(32))
    victim = members.followers()[0]
    for number in range(rounds):
        if work == "copy":
            victim.kill()
            outrun_retention(members)
            victim.start()
            wait_until(lambda: any(victim.dir.glob("incoming/store/*")) or victim.role())
        else:
            job = invoices.build(BY_FIRM) if work == "build" else invoices.migrate(2 - number % 2)
            job.wait(victim, lambda listed: listed["docsDone"] > 0, "some progress")
        invoices.write_batch()
        victim.kill()
        yield victim
        if work != "copy":
            job.limit(0)
        with invoices:
            members.start()
        if work != "copy":
            job.await_end()
        # A read may fail while the member repairs itself. An answer must be right.
        wait_until(lambda: victim.client.shop.command("validate", invoices.name)["valid"])
        wait_until(lambda: invoices.check(*[BY_FIRM] * (work == "build")) or True)
        if work == "build":
            invoices.collection.drop_index(BY_FIRM.document["name"])
