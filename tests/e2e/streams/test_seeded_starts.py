"""After an upgrade, forces, trims and absences, a start gives the exact rest or a due error."""

import random

import pytest
from harness import BINARY, underway, wait_until
from pymongo.errors import OperationFailure
from replica_tools import SHORT_RETENTION, outrun_retention, reconfigure
from stream_tools import take_through

HISTORY_LOST, HOLDER_AWAY = 286, 6


class Story:
    """Knows every write that the set has, and from which one on some member must have the log."""

    def __init__(self, members, draw):
        self.members, self.draw = members, draw
        self.writes = []  # Pairs of a number and its cluster time.
        self.count = 0
        self.kept_from = 0

    def write(self):
        self.count += 1
        update = {"q": {"_id": self.count}, "u": {}, "upsert": True}
        shop = self.members.client.shop
        reply = wait_until(lambda: shop.command("update", "c", updates=[update]))
        self.writes.append((self.count, reply["operationTime"]))

    def upgrade(self):
        for member in self.members.members:
            member.stop()
            member.binary = BINARY
            self.members.start()

    def trim(self):
        outrun_retention(self.members)
        self.kept_from = len(self.writes)

    def wipe(self):
        member = self.draw.choice(self.members.members)
        self.members.wait_until_caught_up()
        member.kill()
        member.wipe()
        self.members.start()

    def force(self):
        """It undoes a write that the others keep on their disks, and adds them again."""
        survivor, *others = self.draw.sample(self.members.members, 3)
        self.members.wait_until_caught_up()
        survivor.stop()
        self.write()
        self.writes.pop()
        self.members.kill_together(others)
        survivor.start()
        wait_until(lambda: reconfigure(survivor, [survivor], force=True), "the force")
        self.members.renew_client()
        self.write()
        for member in others:
            member.start()
            underway("member", "add", member.address, "--uri", self.members.uri)

    def check(self, reader, away):
        self.write()
        last, _ = self.writes[-1]
        for first, (_, since) in enumerate(self.writes):
            try:
                with reader.client.shop.c.watch(start_at_operation_time=since) as stream:
                    given = [each["documentKey"]["_id"] for each in take_through(stream, last)]
            except OperationFailure as error:
                lost = first < self.kept_from and error.code == HISTORY_LOST
                assert lost or (away and error.code == HOLDER_AWAY), (first, error)
            else:
                assert given == [number for number, _ in self.writes[first:-1]]


@pytest.mark.parametrize("seed", range(3))
def test_every_start_time_gives_the_exact_rest_or_a_due_error(make_set, older, seed):
    members, draw = make_set(3, SHORT_RETENTION, start=False), random.Random(seed)
    for member in members.members:
        member.binary = older
    story = Story(members.start(), draw)
    story.write()
    for event in [story.upgrade, *draw.sample([story.trim, story.wipe, story.force], 3)]:
        event()
        story.write()
        members.wait_until_healthy()
        story.check(draw.choice(members.members), away=False)
    members.followers()[0].kill()
    story.check(members.leader(), away=True)
