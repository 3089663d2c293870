"""Random commands of an operator on three sets, beside applications that change their collections.

The faults are crashes, late requests, lifts by hand and sets that go back to old disks.
"""

import contextlib
import itertools
import os
import random
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import pytest
from bson import decode_iter
from harness import TIMEOUT, wait_until
from mirror_tools import BODY_OFFSET, contents
from mongodb import MongoSet
from relay import relay
from write_blocks import lift_by_hand, writers

STEPS = 40


class Network:
    """Stands before each set, and can hold one request of `run` until its sender has died."""

    def __init__(self, sets, stack):
        self.uris, self.is_late, self.lock = {}, None, threading.Lock()
        self.held, self.released, self.arrived = (threading.Event() for _ in range(3))
        for each in sets:
            address = stack.enter_context(relay(each.members[0], self.answer))
            self.uris[each] = f"mongodb://{address}/?directConnection=true"
        stack.callback(self.released.set)

    def answer(self, request, forward):
        with self.lock:
            holds = self.is_late and self.is_late(next(decode_iter(request[BODY_OFFSET:])))
            if holds:
                self.is_late = None
                self.held.set()
        if not holds:
            return forward(request)
        self.released.wait(TIMEOUT)
        forward(request)
        return self.arrived.set()

    def hold(self, verbs, skipped=0):
        for event in (self.held, self.released, self.arrived):
            event.clear()
        fuse = itertools.count(-skipped)
        self.is_late = lambda command: next(iter(command)) in verbs and next(fuse) == 0

    def deliver(self):
        with self.lock:
            self.is_late = None
        self.released.set()
        assert not self.held.is_set() or self.arrived.wait(TIMEOUT)


@dataclass
class Disk:
    files: object
    data: dict | None  # If the set was live.
    heir: object  # If its data had left.
    followers: set  # The sets whose copy has changes from after it.


class Operator:
    """Knows what each live set must have, and which sets must refuse writes."""

    def __init__(self, sets, make_mirror, seed, stack):
        self.sets, self.make_mirror, self.chance = sets, make_mirror, random.Random(seed)
        self.network, self.stack = Network(sets, stack), stack
        self.live = {sets[0]: {}}
        self.left = {}  # To which set each one's data went.
        self.only_copies = {}  # The `_id`s in a copy whose source has lost some.
        self.disks = {}
        self.numbers = itertools.count()
        self.ends, self.mirror = (sets[0], sets[1]), None

    def start(self):
        """Returns a `run` that follows, unless it is refused. An earlier one may go on."""
        source, target = self.ends
        uris = [self.network.uris[each] for each in self.ends]
        self.mirror = mirror = self.make_mirror(source, target, "--db", "shop", uris=uris)
        self.stack.callback(mirror.start().close)
        wait_until(lambda: mirror.process.poll() is not None or " following " in mirror.log())
        if mirror.process.poll() == 0:
            self.check_passed()
        if mirror.process.poll() is not None:
            return None
        if source in self.disks:
            self.disks[source].followers.add(target)
        return mirror

    def run(self):
        """Mostly from a live set, and often back along the last mirror."""
        draw = self.chance.random()
        if draw < 0.35 and self.ends[0] in self.left:
            self.ends = self.ends[::-1]
        elif draw < 0.75:
            known = [each for each in self.sets if each in self.live] * 6
            source = self.chance.choice(known + [s for s in self.sets if s in self.left] or [None])
            if source is not None:
                self.ends = source, self.chance.choice([s for s in self.sets if s is not source])
        known = self.ends[0] in self.live or self.ends[0] in self.left
        return self.start() if known else None

    def command(self, *arguments):
        result = self.make_mirror(*self.ends).command(*arguments, check=False)
        print(*(each.name for each in self.ends), *arguments, result.stdout, result.stderr)
        return result

    def try_finish(self):
        return self.command("finish", "--db", "shop", "--max-pause-seconds", TIMEOUT)

    def check_passed(self):
        """A command has just said that the mirror has finished."""
        source, target = self.ends
        assert writers(source, target) == [target]
        if source in self.live:
            assert target not in self.live
            self.live[target] = self.live.pop(source)
            self.left[source] = target
            self.left.pop(target, None)
            self.forget_copy(target)
        else:
            assert self.left.get(source, target) is target and target in self.live

    def forget_copy(self, members):
        self.only_copies.pop(members, None)
        for disk in self.disks.values():
            disk.followers.discard(members)

    def open(self, members):
        self.forget_copy(members)
        self.left.pop(members, None)
        self.live[members] = contents(members.client.shop)

    def conclude(self, mirror):
        """Nothing but a departure may keep a mirror that follows from finishing."""
        result = self.try_finish()
        assert result.returncode == (self.ends[0] not in self.live)
        if result.returncode == 0:
            assert mirror.exit_code() == 0
            self.check_passed()

    def follow(self):
        self.run()

    def follow_and_die(self):
        if mirror := self.run():
            mirror.close()

    def finish(self):
        if mirror := self.run():
            self.conclude(mirror)

    def repeat_a_finish(self):
        status = self.make_mirror(*self.ends).status()
        if status.get("phase") == "finished" and self.try_finish().returncode == 0:
            self.check_passed()

    def finish_with_a_late_block(self):
        if not (mirror := self.run()) or self.ends[0] not in self.live:
            return
        self.network.hold({"setWriteBlock", "liftWriteBlock"}, self.chance.randrange(4))
        with ThreadPoolExecutor(1) as pool:
            finish = pool.submit(self.try_finish)
            wait_until(lambda: self.network.held.is_set() or mirror.process.poll() is not None)
            mirror.close()
            aborted = self.command("abort").returncode == 0
        self.network.deliver()
        assert finish.result().returncode == aborted
        if not aborted:
            self.check_passed()

    def finish_with_a_late_drop(self):
        if not (first := self.run()) or self.ends[0] not in self.live:
            return
        source, target = self.ends
        self.replace_the_report(source)
        first.wait_until(lambda: documents_of(target, "report") == documents_of(source, "report"))
        self.network.hold({"drop", "renameCollection"})
        self.replace_the_report(source)
        assert self.network.held.wait(TIMEOUT)
        first.close()
        second = self.start()
        if self.try_finish().returncode == 0:
            self.check_passed()
            self.network.deliver()
        else:
            self.network.deliver()
            self.conclude(second)

    def abort(self):
        self.command("abort")

    def discard(self):
        target = self.ends[1]
        result = self.command("abort", "--discard")
        self.check_copies()
        if "--accept-data-loss" in result.stderr:
            result = self.command("abort", "--discard", "--accept-data-loss")
        if result.returncode == 0:
            self.forget_copy(target)

    def lift(self):
        members = self.chance.choice([*self.sets, *self.ends])
        if not writers(members):
            lift_by_hand(members)
            self.open(members)

    def rehearse(self):
        """The old set takes the writes again, perhaps under a way back, and the copy is dropped."""
        self.finish()
        old, new = self.ends
        if self.left.get(old) is not new or new not in self.live:
            return
        if self.chance.random() < 0.5:
            self.ends = new, old
            self.start()
        lift_by_hand(old)
        self.open(old)
        self.check()
        self.drop(new)

    def drop_a_rehearsal(self):
        if len(self.live) > 1:
            self.drop(self.chance.choice(list(self.live)))

    def drop(self, members):
        del self.live[members]
        members.client.drop_database("shop")

    def replace_the_report(self, members):
        shop = members.client.shop
        shop.c.aggregate([{"$set": {"edition": next(self.numbers)}}, {"$out": "report"}])
        self.live[members] = contents(shop)

    def change_a_definition(self):
        for members in self.live:
            shop, name = members.client.shop, self.chance.choice(["view", "a", "b"])
            other = {"a": "b", "b": "a"}.get(name)
            names = shop.list_collection_names()
            if name not in names:
                shop[name].insert_one({}) if other else shop.create_collection(name, viewOn="c")
            elif other and other not in names:
                shop[name].rename(other)
            else:
                shop[name].drop()
            self.live[members] = contents(shop)

    def keep_a_disk(self):
        members = self.chance.choice(self.ends)
        (member,) = members.members
        member.stop()
        self.disks[members] = Disk(
            member.copy_dir(next(self.numbers)),
            self.live.get(members),
            self.left.get(members),
            set(),
        )
        members.start().renew_client()

    def go_back_in_time(self):
        if not self.disks:
            return self.keep_a_disk()
        members = self.chance.choice(list(self.disks))
        disk, (member,) = self.disks.pop(members), members.members
        member.kill()
        member.clear_mark()
        member.restore_dir(disk.files)
        shutil.rmtree(disk.files)
        for each in disk.followers - self.live.keys():
            self.only_copies[each] = documents_of(each, "c")
        members.start().renew_client()
        self.forget_copy(members)
        # Nobody can know any longer why those sets refuse writes.
        self.left = {old: new for old, new in self.left.items() if members not in (old, new)}
        self.live.pop(members, None)
        if disk.data is not None:
            self.live[members] = disk.data
        if disk.heir is not None:
            self.left[members] = disk.heir
        return None

    def check_copies(self):
        for members, kept in self.only_copies.items():
            assert documents_of(members, "c").keys() >= kept.keys()

    def check(self):
        assert not writers(*self.left)
        self.check_copies()
        for members, data in self.live.items():
            assert contents(members.client.shop) == data
            members.client.shop.c.insert_one({"_id": next(self.numbers)})
            self.live[members] = contents(members.client.shop)
        for members in self.sets[1:]:
            assert members.client.crm.c.update_one({}, {"$inc": {"n": 1}}).modified_count == 1

    def step(self):
        acts = [self.follow, self.follow_and_die, self.abort, self.lift, self.repeat_a_finish]
        acts += [self.rehearse, self.finish_with_a_late_drop, self.go_back_in_time]
        acts += 2 * [self.finish, self.finish_with_a_late_block, self.change_a_definition]
        acts += 2 * [self.discard, self.drop_a_rehearsal]
        act = self.chance.choice(acts) if self.live else self.lift
        print(act.__name__)
        act()
        self.check()


def documents_of(members, name):
    return {each["_id"]: each for each in members.client.shop[name].find()}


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
