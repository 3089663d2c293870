"""Two equal writes of one session share a number, and the client stands still between them."""

import time

from driver_tools import connect_as
from drivers.test_shared_numbers import Counter
from harness import wait_until
from known_bugs import known_bug
from raw_wire import message


@known_bug(
    "KB1595", "a twin that comes over 2 s after the first one's unread reply gets that reply"
)
def test_a_twin_runs_or_fails_after_its_client_stood_still(make_set):
    member, counter = make_set(1).leader(), Counter()
    with connect_as("PyMongo|async", member) as one, connect_as("PyMongo|async", member) as warm:
        warm.command({"ping": 1})
        one.send(message(counter.step(1)))
        wait_until(member.client.test.counters.find_one)
        time.sleep(3)  # Another task computes, so the reply stays unread.
        twin = warm.command(counter.step(1))
    assert counter.value(member) == 1 + twin["ok"]
