"""Random commands of an operator on three sets, with crashes, late requests and lifts by hand."""

import contextlib
import itertools
import os
import random
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import TIMEOUT, wait_until
from mongodb import MongoSet
from relay import relay
from write_blocks import lift_by_hand, writers

STEPS = 25


class Operator:
    """Knows which sets are live, which must refuse writes, and what each live set must have."""

    def __init__(self, sets, make_mirror, seed, stack):
        self.sets, self.make_mirror, self.chance = sets, make_mirror, random.Random(seed)
        self.uris = {}
        for each in sets:
            address = stack.enter_context(relay(each.members[0], self.answer))
            self.uris[each] = f"mongodb://{address}/?directConnection=true"
        self.stack = stack
        self.live, self.left = {sets[0]: set()}, set()
        self.numbers = itertools.count()
        self.ends = sets[0], sets[1]
        self.fuse = None
        self.held, self.late, self.arrived = (threading.Event() for _ in range(3))

    def answer(self, request, forward):
        """Holds one of the requests with which `run` changes an Underway block."""
        if self.fuse is None or b"ifEpoch" not in request or next(self.fuse) != 0:
            return forward(request)
        self.held.set()
        self.late.wait(TIMEOUT)
        forward(request)
        return self.arrived.set()

    def run(self):
        """Returns a mirror that follows, unless it is refused."""
        if self.chance.random() < 0.7:
            likely = [each for each in self.sets if each in self.live]
            source = self.chance.choice(likely * 6 + [s for s in self.sets if s in self.left])
            self.ends = source, self.chance.choice([s for s in self.sets if s is not source])
        if self.ends[0] not in self.live.keys() | self.left:
            return None
        mirror = self.make_mirror(*self.ends, "--db", "shop", uris=[*map(self.uris.get, self.ends)])
        self.stack.callback(mirror.start().close)
        wait_until(lambda: mirror.process.poll() is not None or " following " in mirror.log())
        if mirror.process.poll() == 0:
            assert self.ends[0] in self.left
        return mirror if mirror.process.poll() is None else None

    def command(self, *arguments):
        result = self.make_mirror(*self.ends).command(*arguments, check=False)
        print(*(each.name for each in self.ends), *arguments, result.stdout, result.stderr)
        return result

    def note_passed(self):
        source, target = self.ends
        assert source in self.live and target not in self.live
        self.live[target] = self.live.pop(source)
        self.left = self.left - {target} | {source}

    def follow_and_die(self):
        if mirror := self.run():
            mirror.kill()

    def finish(self):
        if mirror := self.run():
            assert self.command("finish", "--max-pause-seconds", TIMEOUT).returncode == 0
            assert mirror.exit_code() == 0
            self.note_passed()

    def finish_with_a_late_request(self):
        if not (mirror := self.run()):
            return
        for event in (self.held, self.late, self.arrived):
            event.clear()
        self.fuse = itertools.count(-self.chance.randrange(4))
        with ThreadPoolExecutor(1) as pool:
            finish = pool.submit(self.command, "finish", "--max-pause-seconds", TIMEOUT)
            wait_until(lambda: self.held.is_set() or mirror.process.poll() is not None)
            mirror.close()
            aborted = self.command("abort").returncode == 0
        self.fuse = None
        self.late.set()
        assert not self.held.is_set() or self.arrived.wait(TIMEOUT)
        assert finish.result().returncode == aborted
        if not aborted:
            self.note_passed()

    def abort(self):
        self.command("abort")

    def discard(self):
        if "--accept-data-loss" in self.command("abort", "--discard").stderr:
            self.command("abort", "--discard", "--accept-data-loss")

    def lift(self):
        members = self.chance.choice(self.sets)
        if not writers(members):
            lift_by_hand(members)
            self.left.discard(members)
            self.live[members] = set(members.client.shop.c.distinct("_id"))

    def drop_a_rehearsal(self):
        if len(self.live) > 1:
            members = self.chance.choice(list(self.live))
            del self.live[members]
            members.client.drop_database("shop")

    def check(self):
        assert not writers(*self.left)
        for members, ids in self.live.items():
            ids.add(members.client.shop.c.insert_one({"_id": next(self.numbers)}).inserted_id)
            assert set(members.client.shop.c.distinct("_id")) == ids
        for members in self.sets[1:]:
            assert members.client.crm.c.update_one({}, {"$inc": {"n": 1}}).modified_count == 1

    def step(self):
        acts = [self.follow_and_die, self.abort, self.lift]
        acts += 2 * [self.finish, self.finish_with_a_late_request]
        acts += 2 * [self.discard, self.drop_a_rehearsal]
        act = self.chance.choice(acts)
        print(act.__name__)
        act()
        self.check()


@pytest.mark.parametrize("seed", range(int(os.environ.get("MIRROR_SEEDS", "8"))))
def test_no_sequence_of_commands_loses_live_data_or_adds_a_writer(make_set, make_mirror, seed):
    sets = [make_set(1, kind=MongoSet) if seed % 2 else make_set(1, name="a")]
    for name in "bc":
        sets.append(make_set(1, name=name))
        sets[-1].client.crm.c.insert_one({})
    with contextlib.ExitStack() as stack:
        operator = Operator(sets, make_mirror, seed, stack)
        operator.check()
        for _ in range(STEPS):
            operator.step()
