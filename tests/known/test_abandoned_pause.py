"""A mirror's `run` and `finish` both die while MongoDB is blocked."""

import subprocess
import threading
import time

from bson import decode_iter
from harness import BINARY, TIMEOUT
from known_bugs import known_bug
from mirror_tools import BODY_OFFSET
from mongodb import MongoSet
from relay import relay
from write_blocks import writers

LIMIT = 10


@known_bug("KB1208", "no process is left to lift MongoDB's block")
def test_the_pause_of_mongodb_ends_at_its_limit(make_set, make_mirror):
    old, new = make_set(1, kind=MongoSet), make_set(1, name="new")
    paused = threading.Event()

    def answer(request, forward):
        if not next(decode_iter(request[BODY_OFFSET:])).get("global"):
            return forward(request)
        finish.kill()
        mirror.kill()
        forward(request)
        return paused.set()

    with relay(old.members[0], answer) as address:
        uris = (f"mongodb://{address}/?directConnection=true", new.uri)
        mirror = make_mirror(old, new, uris=uris).start().following()
        command = [BINARY, "mirror", "finish", *mirror.ends, "--max-pause-seconds", str(LIMIT)]
        with subprocess.Popen(command) as finish:
            paused.wait(TIMEOUT)
    time.sleep(LIMIT + 2)
    assert writers(old)
