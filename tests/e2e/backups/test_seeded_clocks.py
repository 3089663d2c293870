"""Clocks step both ways, on one member and on all, beside writes, failovers and an archiver."""

import datetime
import random
import time

import pytest
from archive_tools import Archive, instant, lists
from harness import underway, wait_until
from job_tools import make_leader
from replica_tools import shift_clock
from stream_tools import take

HOUR = 3600
STEPS = 6
NO_MAJORITY = "the set could not tell the time around {}, since it could not compare a majority's"
SETBACK = "the archive cannot tell when {} was, since the set's clocks went back past it"


@pytest.mark.timed
@pytest.mark.parametrize("seed", range(3))
def test_no_step_of_the_clocks_gives_a_wrong_answer(make_set, tmp_path, seed):
    draw = random.Random(seed)
    members = make_set(3, start=False)
    for member in members.members:
        shift_clock(member, 0)
    shop = members.start().client.shop
    shop.sessions.create_index("seen", expireAfterSeconds=2 * HOUR)
    shop.sessions.insert_one({"seen": datetime.datetime.now(datetime.UTC)})
    stamps, moments = [], {}

    def write():
        update = {"q": {"_id": len(stamps)}, "u": {}, "upsert": True}
        reply = wait_until(lambda: shop.command("update", "notes", updates=[update]))
        stamps.append(reply["operationTime"])

    def write_with_right_clocks():
        for _ in range(2):
            write()
            moments[instant()] = len(stamps)
            write()

    def count_right_restores(times, reasons):
        restored = 0
        for at in times:
            copy = make_set(1, start=False, name="restored")
            target = copy.members[0].dir
            result = underway("restore", archive.path, "--dir", target, "--at", at, check=False)
            if result.returncode != 0:
                assert any(each.format(at) in result.stderr for each in reasons), result.stderr
                continue
            assert copy.start().client.shop.notes.count_documents({}) == moments[at], at
            copy.kill_all()
            restored += 1
        return restored

    with Archive(tmp_path / "archive", members.uri) as archive:
        write_with_right_clocks()
        for step in range(STEPS):
            # One clock may be wrong by any amount. All are, only by less than the documents' life.
            everywhere = step >= STEPS // 2
            if step == STEPS // 2:
                archive.reach()
                assert count_right_restores(list(moments)[::2], [NO_MAJORITY, SETBACK]) > 0
            wrong = members.members if everywhere else [draw.choice(members.members)]
            shift = (-1) ** (step + seed) * draw.choice([3, 9, HOUR] if everywhere else [24 * HOUR])
            for member in wrong:
                shift_clock(member, shift)
            if draw.randrange(2):
                make_leader(members, draw.choice(wrong))
            time.sleep(0.5)  # For the others to hear of it.
            write()
            assert everywhere or stamps[-1].time <= time.time() + 1
            for member in wrong:
                shift_clock(member, 0)
            time.sleep(draw.choice([0.3, 2.5]))
            write_with_right_clocks()
        archive.reach()

    assert stamps == sorted(set(stamps))
    assert shop.sessions.count_documents({}) == 1
    for first in draw.sample(range(len(stamps)), 5):
        with shop.notes.watch(start_at_operation_time=stamps[first]) as stream:
            events = take(stream, len(stamps) - first)
        assert [each["documentKey"]["_id"] for each in events] == list(range(first, len(stamps)))

    verified = archive.status("verify")
    times = list(moments)[1::2]
    listed = [at for at in times if lists(verified, at)]
    assert count_right_restores(listed, []) == len(listed)
    assert count_right_restores(set(times) - set(listed), [NO_MAJORITY, SETBACK]) == 0
