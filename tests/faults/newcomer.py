"""A client that knows no cluster time, and asks a member the moment that it is back.

A driver would come too late, and its time would make a stale member wait.
"""

import itertools
import time

from connections import Pipes
from readers import HOT
from writers import DATABASE

CALM_SECONDS = 0.1  # Between reads of a member that answers.


class Newcomer:
    def __init__(self, recorder, host, collections):
        self._recorder, self._host = recorder, host
        self._collections = itertools.cycle(collections)
        self._pipes = Pipes([host], multiplex=False)

    def step(self):
        name = next(self._collections)
        command = {"find": name, "filter": HOT, "$readPreference": {"mode": "nearest"}}
        labels = {"collection": name, "filter": HOT, "form": "find", "leader": False}
        labels["session"] = f"{self._host} at {time.monotonic()}"
        with self._recorder.request("read", None, **labels) as event:
            reply = self._pipes.ask(self._host, command | {"$db": DATABASE}, event, 1)
            event["answer"] = reply["cursor"]["firstBatch"]
        if "answer" in event:
            time.sleep(CALM_SECONDS)
