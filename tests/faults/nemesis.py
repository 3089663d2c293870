"""Strikes a local set, a minority at a time, and lets all of it recover between rounds."""

import contextlib
import json
import re
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import pymongo
from harness import BINARY, wait_until
from hits import FAULTS
from installs import Installs
from pymongo.errors import OperationFailure, PyMongoError
from replica_tools import FaultyDisk, outrun_retention, reconfigure, write_padding
from workers import PATIENCE

STOPPING = ("kill", "power", "wipe", "restore", "outage")
# The member answers heartbeats through these, so only its progress shows them.
STALLING = ("large packets", "hung disk", "full disk")
LARGE_PACKET_BYTES = 1400
WRITES_PER_ROUND = 30  # That the rest of the set must acknowledge while its minority is struck.
UPGRADE_SHARE = 0.15  # Of the restarts of an older binary.
DONOR = re.compile(r"copying the store of (\S+) at position")


class Network:
    """Moves every member behind the proxy, which takes over its address."""

    def __init__(self, replica_set, seed):
        routes = []
        for member in replica_set.members:
            back = replica_set.reserve_port()
            # What is sent to another address is compressed, as between machines.
            member.address = f"127.0.0.{1 + member.index % 2}:{member.port}"
            member.flags += ["--listen", f"127.0.0.1:{back}", "--advertise", member.address]
            routes.append(f"{member.address}:{back}")
        command = [sys.executable, Path(__file__).with_name("proxy.py"), str(seed), *routes]
        self._proxy = subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        self.heal()

    def cut(self, senders, receivers, over_bytes=-1):
        self._cuts += [(one.port, other.port, over_bytes) for one in senders for other in receivers]
        print(json.dumps(self._cuts), file=self._proxy.stdin, flush=True)
        assert self._proxy.stdout.readline(), "the proxy ended"

    def heal(self):
        self._cuts = []
        self.cut([], [])

    def close(self):
        self._proxy.communicate()


def faulty_disks(replica_set):
    """Call it before the members start."""
    return {member: FaultyDisk(member) for member in replica_set.members}


class Nemesis:
    def __init__(self, replica_set, network, disks, rng, workload):
        self._disks = disks
        self._set, self._network, self._rng, self._workload = replica_set, network, rng, workload
        self._recorder, self._watcher, self._aim = workload.recorder, workload.watcher, workload.aim
        self._backups = {}
        self._installs = Installs(replica_set.members, self._recorder)

    def strike_all(self, fault):
        """Kills every member at once, or cuts their power. The first time, also backs them up."""
        self._round([(f"{fault} all", member) for member in self._set.members])

    def strike_stalls(self):
        """Stalls a leader in each way, and then a follower."""
        for fault in STALLING:
            self._stall(fault, self._set.leader())
        for fault in ("hung disk", "full disk", "cut off"):
            self._stall(fault, self._rng.choice(self._set.followers()))
        self._leave_one_bridge()
        self._place_and_strike()

    def _leave_one_bridge(self):
        """The leader reaches one follower, so that everything else has to go through that one."""
        if any(each.binary != BINARY for each in self._set.members):
            return  # An older release forwards nothing.
        leader = self._set.leader()
        bridge = self._rng.choice(self._others(leader))
        far = [member for member in self._others(leader) if member is not bridge]
        self._network.cut([leader], far)
        self._network.cut(far, [leader])
        time.sleep(4)  # By then a member that hears no leader has withdrawn.
        self._workload.await_writes(WRITES_PER_ROUND)
        self._await_serving(self._set.members)
        self._network.heal()
        self._recorder.note("bridge", host=bridge.address)

    def _place_and_strike(self):
        """The leader gets priority 0, and one member loses its vote if the set can spare it. Then
        the preferred member is struck."""
        if any(each.binary != BINARY for each in self._set.members):
            return
        former = self._set.leader()
        preferred, other = self._rng.sample(self._others(former), 2)
        settings = {former: {"priority": 0}, preferred: {"priority": 2}}
        if len(self._set.members) > 3:
            settings[other] = {"priority": 0, "votes": 0, "hidden": True}
        self._place(settings)
        wait_until(lambda: self._set.leader() is not former, "another leader", PATIENCE)
        self._round([(self._rng.choice(["pause", "partition", "one-way"]), preferred)])
        self._place({})
        self._recorder.note("placement", host=preferred.address)

    def _place(self, settings):
        def place():
            with pymongo.timeout(10):
                return reconfigure(self._set, self._set.members, settings)

        wait_until(place, f"the settings {settings}", PATIENCE)

    def _stall(self, fault, member):
        """The fault lasts until the set has left the member out, and has gone on without it."""
        if any(each.binary != BINARY for each in self._set.members):
            return  # An older release does not notice.
        began, led = time.monotonic(), member is self._set.leader()
        places = sorted(self._watcher.places(member.address))
        others = self._others(member)
        if fault == "large packets":
            self._network.cut([member], others, LARGE_PACKET_BYTES)
        elif fault == "cut off":
            self._network.cut([member], others)
            self._network.cut(others, [member])
        else:
            self._disks[member].fail("hang" if fault == "hung disk" else "full", "log")
        wait_until(
            lambda: write_padding(self._set) or self._set.leader() is not member,
            "another leader",
            PATIENCE,
        )
        self._workload.await_writes(WRITES_PER_ROUND)
        if fault != "large packets":
            wait_until(lambda: member.role() is None, f"{member} to withdraw", PATIENCE)
        assert self._set.leader() is not member, f"{member} won the lead back"
        if fault.endswith("disk"):
            self._disks[member].heal()
        self._network.heal()
        self._await_serving(self._set.members)
        self._installs.count()
        labels = {"fault": fault, "host": member.address, "leader": led}
        self._recorder.note("fault", start=began, places=places, **labels)

    def strike_aimed(self):
        """Strikes where most pairs of fault and phase are still wanted, if there are any."""
        self._aim.renew()
        self._workload.check()
        options = [(fault, member) for fault in FAULTS for member in self._set.members]
        self._rng.shuffle(options)
        places = {member: self._watcher.places(member.address) for member in self._set.members}
        blows = []
        while len(blows) < (len(self._set.members) - 1) // 2:
            fault, member = max(options, key=lambda each: self._aim.gain(each[0], places[each[1]]))
            if self._aim.gain(fault, places[member]) == 0:
                break
            blows.append((fault, member))
            options = [each for each in options if each[0] != fault and each[1] is not member]
        self._round(blows) if blows else time.sleep(0.05)

    def strike_at_random(self):
        rng = self._rng
        time.sleep(rng.expovariate(1))
        older = [member for member in self._set.members if member.binary != BINARY]
        if len(older) == 1 and len(self._set.members) > 3:
            return self._add_to_upgraded_set(*older)
        if rng.random() < 0.15:
            return self.strike_all(rng.choice(["kill", "power"]))
        if rng.random() < 0.1 and len(self._set.members) > 3:
            return self._remove_and_add()
        if rng.random() < 0.1 and len(self._set.members) >= 5:
            return self._strike_a_copy()
        if rng.random() < 0.1:
            return rng.choice([self._leave_one_bridge, self._place_and_strike])()
        if rng.random() < 0.1:
            victim = rng.choice([self._set.leader(), rng.choice(self._set.members)])
            return self._stall(rng.choice(STALLING), victim)
        victims = rng.sample(self._set.members, (len(self._set.members) - 1) // 2)
        if rng.random() < 0.6 and (leader := self._set.leader()) not in victims:
            victims[0] = leader
        faults = (*FAULTS, "stop", "step-down")
        self._round([(rng.choice(faults), member) for member in victims], again=rng.random() < 0.4)

    def _strike_a_copy(self):
        """Once a wiped member has begun to copy a store, either end dies, again and again."""
        rng = self._rng
        receiver = rng.choice(self._set.members)
        receiver.kill()
        self._await_serving(self._others(receiver))
        outrun_retention(self._set)
        known = len(receiver.log())
        self._restart("wipe", receiver)
        found = wait_until(lambda: DONOR.search(receiver.log(), known), "a copy", PATIENCE, 0.01)
        (donor,) = (member for member in self._set.members if member.address == found[1])
        for member in rng.sample([donor, receiver] * 2, 3):
            time.sleep(rng.uniform(0, 0.5))
            member.kill()
            self._restart(rng.choice(["kill", "power"]), member)
        self._await_serving(self._set.members)
        self._installs.count()
        self._recorder.note("struck copy", host=receiver.address)

    def _remove_and_add(self):
        """Meanwhile another member is struck. It is not backed up: a disk that remembers the
        smaller set would lower the fault bound."""
        rng = self._rng
        leaver, victim = rng.sample(self._set.members, 2)
        fault = rng.choice(["pause", "partition", "one-way"])
        rest = rng.uniform(0, 1)

        def change():
            for members in (self._others(leaver), self._set.members):
                time.sleep(rest)
                wait_until(partial(self._reconfigure, members), f"a set of {members}", PATIENCE)

        with ThreadPoolExecutor(1) as pool:
            changed = pool.submit(change)
            self._round([(fault, victim)])
            changed.result()
        self._await_serving(self._set.members)
        self._recorder.note("membership", host=leaver.address)

    def _add_to_upgraded_set(self, older):
        """The last older member leaves, so that the rest may log what it cannot read, and comes
        back. It may be refused or stop, but not with a vote. Once upgraded, it must get one."""
        wait_until(partial(self._reconfigure, self._others(older)), "a smaller set", PATIENCE)
        time.sleep(self._rng.uniform(0, 3))

        def answered():
            try:
                return not older.running or self._reconfigure(self._set.members)
            except OperationFailure as error:
                return "older release" in str(error)

        wait_until(answered, f"the set to take or refuse {older}", PATIENCE)
        time.sleep(3)
        voter = older.address in wait_until(self._voters, "the voters", PATIENCE)
        assert older.running or not voter, f"{older} got a vote, and stopped"
        older.kill() if older.running else older.wait_for_exit()
        self._upgrade(older, held_back=not voter)
        self._restart("kill", older)
        wait_until(partial(self._reconfigure, self._set.members), "the whole set", PATIENCE)
        self._await_serving(self._set.members)
        self._recorder.note("membership", host=older.address)

    def _upgrade(self, member, held_back=False):
        member.binary = BINARY
        self._recorder.note("upgrade", host=member.address, held_back=held_back)

    def _reconfigure(self, members):
        with pymongo.timeout(10):
            reconfigure(self._set, members)
        return self._voters() == {member.address for member in members}

    def _voters(self):
        with pymongo.timeout(10):
            listed = self._set.client.admin.command("replSetGetStatus")["members"]
        return {each["name"] for each in listed if each["voter"]}

    def _round(self, blows, again=False):
        leader = self._set.leader()
        for _, member in blows:
            self._watcher.sample(member.address)
        struck = {member: self._watcher.places(member.address) for _, member in blows}
        began = time.monotonic()
        for fault, member in blows:
            self._strike(fault, member)
        if ("pause", leader) in blows:
            self._network.cut(self._others(leader), [leader])
        if len(blows) < len(self._set.members):
            time.sleep(self._rng.uniform(0.2, 1))
            self._workload.await_writes(WRITES_PER_ROUND)
        self._mend(blows, leader)
        if again:
            self._crash_while_recovering([member for fault, member in blows if fault in STOPPING])
        self._await_serving(self._set.members)
        copied = self._installs.count()
        for fault, member in blows:
            fault = "kill" if fault == "outage" and member not in copied else fault
            self._aim.count(fault, struck[member])
            labels = {"fault": fault, "host": member.address, "leader": member is leader}
            self._recorder.note("fault", start=began, places=sorted(struck[member]), **labels)

    def _others(self, member):
        return [other for other in self._set.members if other is not member]

    def _strike(self, fault, member):
        others = self._others(member)
        if fault == "pause":
            member.pause()
        elif fault == "partition":
            if self._rng.random() < 0.25:
                others = self._rng.sample(others, len(others) - 1)  # One member sees both sides.
            self._network.cut([member], others)
            self._network.cut(others, [member])
        elif fault == "one-way":
            self._network.cut(*self._rng.sample([[member], others], 2))
        elif fault == "stop":
            member.stop()
        elif fault == "step-down":
            with contextlib.suppress(PyMongoError), pymongo.timeout(10):
                member.client.admin.command("replSetStepDown", 1)
        else:
            member.kill()

    def _mend(self, blows, leader):
        if ("pause", leader) in blows:
            # It wakes with no news of its successor, and with reads waiting.
            leader.resume()
            time.sleep(1)
        self._network.heal()
        absent = [member for fault, member in blows if fault == "outage"]
        for fault, member in blows:
            if member.paused:
                member.resume()
            elif member.process is None and member not in absent:
                self._restart(fault, member)
        if absent:
            self._await_serving([member for member in self._set.members if member not in absent])
            outrun_retention(self._set)
            for member in absent:
                self._restart("outage", member)

    def _restart(self, fault, member):
        if fault == "wipe":
            self._installs.replace_disk(member, member.wipe)
        elif fault == "restore":
            self._installs.replace_disk(member, partial(member.restore_dir, self._backups[member]))
        elif member not in self._backups or self._rng.random() < 0.3:
            if member in self._backups:
                shutil.rmtree(self._backups[member])
            self._backups[member] = member.copy_dir("backup")
        # A member must notice a stale disk with or without its mark.
        if fault.startswith("power") or fault in ("wipe", "restore") and self._rng.random() < 0.5:
            member.clear_mark()
        if member.binary != BINARY and self._rng.random() < UPGRADE_SHARE:
            self._upgrade(member)
        self._recorder.note("boot", host=member.address, after=fault.removesuffix(" all"))
        member.start(wait=False)

    def _crash_while_recovering(self, members):
        for member in members * 2:
            time.sleep(self._rng.uniform(0, 0.7))
            member.kill()
            self._recorder.note("boot", host=member.address, after="kill")
            member.start(wait=False)

    def _await_serving(self, members):
        for member in members:
            wait_until(lambda m=member: self._workload.check() or m.role(), f"{member}", PATIENCE)

    def finish(self):
        """A member that lags may copy a store after the last fault."""
        self._installs.count()
