"""Stands in front of every member, so that any user can cut the network between them.

usage: proxy.py SEED HOST:FRONT:BACK...    (an address and two ports on loopback)

Each line of input is a JSON list of the [from, to, size] paths between front ports that are now
cut, and is answered by a line. More than `size` bytes at once are held on such a path, with all
that follows them, and arrive late, as with TCP. Clients reach every member, but some
replies to their findAndModify are lost, so that the driver has to retry.
"""

import asyncio
import json
import math
import random
import re
import sys

PEER_MAGIC = b"UWPR"
ADDRESS = re.compile(rb"127\.0\.0\.\d:(\d{5})")
LOST_REPLY_SHARE = 0.02
cuts = {}
ends = set()


class End(asyncio.Protocol):
    """One socket of a relayed connection. `port` names the member at its far end, if known."""

    def __init__(self, port=None, other=None):
        self.port, self.other = port, other
        self.transport = None
        self.held = []
        self.closed = self.full = self.doomed = False

    def connection_made(self, transport):
        self.transport = transport
        ends.add(self)

    def data_received(self, data):
        if self.doomed:
            self.transport.close()
        else:
            self.held.append(data)
            self.forward()

    def connection_lost(self, _):
        self.closed = True
        self.forward()

    def pause_writing(self):
        self.full = True

    def resume_writing(self):
        self.full = False
        self.other.forward()

    def forward(self):
        other = self.other
        if other is None or other.full and not other.closed:
            return self.transport.pause_reading()
        if sum(map(len, self.held)) > cuts.get((self.port, other.port), math.inf):
            return self.transport.pause_reading()
        held, self.held = b"".join(self.held), []
        if not other.transport.is_closing():
            other.transport.write(held)
        self.transport.resume_reading()
        if self.closed:
            ends.discard(self)
            other.transport.close()


class Caller(End):
    def __init__(self, front, back):
        super().__init__()
        self.front, self.back = front, back
        self.opening = b""

    def connection_made(self, transport):
        super().connection_made(transport)
        self.dialling = asyncio.create_task(self.dial())

    async def dial(self):
        loop = asyncio.get_running_loop()
        try:
            _, self.other = await loop.create_connection(
                lambda: End(self.front, self), "127.0.0.1", self.back
            )
        except OSError:
            ends.discard(self)
            return self.transport.close()
        self.forward()
        self.other.forward()

    def data_received(self, data):
        # A member's greeting names the caller before the callee.
        if self.port is None and PEER_MAGIC.startswith(self.opening[:4]):
            self.opening += data
            if self.opening.startswith(PEER_MAGIC) and (caller := ADDRESS.search(self.opening)):
                self.port = int(caller[1])
        elif self.port is None and b"findAndModify" in data:
            self.other.doomed = random.random() < LOST_REPLY_SHARE
        super().data_received(data)


async def main(seed, *routes):
    random.seed(seed)
    loop = asyncio.get_running_loop()
    for route in routes:
        host, *ports = route.split(":")
        front, back = map(int, ports)
        await loop.create_server(lambda f=front, b=back: Caller(f, b), host, front)
    while line := await loop.run_in_executor(None, sys.stdin.readline):
        cuts.clear()
        cuts.update({(one, other): size for one, other, size in json.loads(line)})
        for end in list(ends):
            end.forward()
        print("done", flush=True)


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
