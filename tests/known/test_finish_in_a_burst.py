"""A passing batch keeps a mirror behind, while small reports are replaced."""

import contextlib
import threading
import time

from bson import decode_iter
from known_bugs import known_bug
from mirror_tools import BODY_OFFSET
from relay import relay

STEPS = 40  # Of the batch. `finish` gives up within about ten.


@known_bug("KB1810", "finish counts replacements, whichever writes cause the lag")
def test_finish_waits_for_the_end_of_a_batch(make_set, make_mirror):
    """The relay makes each step of the batch later than the last. The reports cost no time."""
    source, target = make_set(1, name="old"), make_set(1, name="new")
    shop, begun, steps = source.client.shop, threading.Event(), iter(range(STEPS))
    shop.c.insert_one({})
    shop.batch.insert_one({"n": 0})

    def answer(request, forward):
        reply, command = forward(request), next(decode_iter(request[BODY_OFFSET:]))
        if begun.is_set() and "getMore" in command:
            for n in range(5):
                out = [{"$out": f"report{n}"}]
                shop.command("aggregate", "c", pipeline=out, cursor={}, check=False)
            if (step := next(steps, None)) is not None:
                shop.command("update", "batch", updates=[{"q": {}, "u": {"n": step}}], check=False)
                time.sleep(0.3 + 0.1 * step)
        return reply

    with relay(source.members[0], answer) as address:
        uris = (f"mongodb://{address}/?directConnection=true", target.uri)
        with contextlib.closing(make_mirror(source, target, uris=uris)) as mirror:
            mirror.start().following()
            begun.set()
            mirror.wait_until(target.client.shop.report0.find_one)
            result = mirror.command("finish", "--max-pause-seconds", 2, check=False)
            begun.clear()
    assert result.returncode == 0, result.stderr
