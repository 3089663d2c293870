"""The faults of failover.py. Each strikes, yields while it is watched, and then mends the set."""

import contextlib
import random
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterator

from pinned_sets import Layout, Member, ask, await_healthy, pinned


class Faults:
    def __init__(self, layout: Layout, members: list[Member]) -> None:
        self.layout, self.members = layout, members
        self.leader = next(m for m in members if ask(m.address, {"hello": 1})["isWritablePrimary"])
        self.follower = random.choice([each for each in members if each is not self.leader])
        self.struck_at = time.time()

    def none(self) -> Iterator[None]:
        """For the cost of the build alone."""
        yield

    def kill(self) -> Iterator[None]:
        self.struck_at = time.time()
        self.leader.kill()
        yield
        self.leader.start()

    def kill_busy(self) -> Iterator[None]:
        """With a busy loop on each of the leader's cores."""
        with contextlib.ExitStack() as loops:
            for core in self.layout.member_cores[self.members.index(self.leader)]:
                loop = subprocess.Popen(pinned([core], ["sh", "-c", "while :; do :; done"]))
                loops.callback(loops.enter_context(loop).kill)
            time.sleep(0.3)
            yield from self.kill()

    def step_down(self) -> Iterator[None]:
        ask(self.leader.address, {"replSetStepDown": 1})
        yield

    def stop(self) -> Iterator[None]:
        self.leader.stop()
        yield
        self.leader.start()

    def rolling_restart(self) -> Iterator[None]:
        for member in sorted(self.members, key=lambda each: each is self.leader):
            member.stop()
            member.start()
            await_healthy(self.layout.addresses)
        yield

    def freeze(self) -> Iterator[None]:
        self.leader.process.send_signal(signal.SIGSTOP)
        yield
        self.leader.process.send_signal(signal.SIGCONT)

    def follower_kill(self) -> Iterator[None]:
        self.follower.kill()
        yield
        self.follower.start()

    def follower_stutter(self) -> Iterator[None]:
        for _ in range(5):
            pause(self.follower, 0.2)
            time.sleep(0.8)
        yield

    def follower_wipe(self) -> Iterator[None]:
        """It copies another's store, as a replacement would."""
        self.follower.kill()
        flag = next(word for word in self.follower.command if word.startswith("--dir="))
        shutil.rmtree(flag.removeprefix("--dir="))
        self.follower.start()
        await_healthy(self.layout.addresses)
        yield

    def pauses(self) -> Iterator[None]:
        for member in [self.leader, self.follower] * 3:
            pause(member, 0.5)
            time.sleep(random.uniform(0.2, 0.7))
        yield


def pause(member: Member, seconds: float) -> None:
    member.process.send_signal(signal.SIGSTOP)
    time.sleep(seconds)
    member.process.send_signal(signal.SIGCONT)


FAULTS: dict[str, Callable[[Faults], Iterator[None]]] = {
    name.replace("_", "-"): fault for name, fault in vars(Faults).items() if name[0] != "_"
}
