"""A copy of a store over a link that only just carries the log."""

import contextlib
import os
import socket
import threading
import time

from harness import wait_until
from pymongo import MongoClient
from replica_tools import SHORT_RETENTION, await_log, outrun_retention


class SlowLinks(contextlib.ExitStack):
    """Relays the members' connections. What goes to `slow`, and every reply, then moves by one step
    for each tick, so that the link's share of the writes does not depend on the machine's load."""

    STEP = 256 << 10

    def __init__(self, members):
        super().__init__()
        self.slow = None
        self.ticked = threading.Condition()
        self.awaited = False
        self.steps = 0  # The ticks that bytes waited for. A slow machine adds only other ticks.
        self.direct = {}
        for member in members.members:
            member.address = f"127.0.0.2:{member.port}"  # Within one address nothing is compressed.
            back = members.reserve_port()
            self.direct[member] = f"127.0.0.1:{back}"
            member.flags += ["--listen", self.direct[member], "--advertise", member.address]
            listener = self.enter_context(socket.create_server(("127.0.0.2", member.port)))
            self.callback(listener.shutdown, socket.SHUT_RDWR)
            threading.Thread(target=self.accept, args=(listener, member, back), daemon=True).start()

    def tick(self):
        with self.ticked:
            self.steps += self.awaited
            self.awaited = False
            self.ticked.notify_all()

    def accept(self, listener, member, back):
        with contextlib.suppress(OSError):
            while True:
                caller, _ = listener.accept()
                threading.Thread(
                    target=self.relay, args=(caller, member, back), daemon=True
                ).start()

    def relay(self, caller, member, back):
        with (
            caller,
            contextlib.suppress(OSError),
            socket.create_connection(("127.0.0.1", back)) as callee,
        ):
            replies = threading.Thread(target=self.carry, args=(callee, caller), daemon=True)
            replies.start()
            self.carry(caller, callee, member)
            replies.join()

    def carry(self, source, sink, to=None):
        carried = 0
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(self.STEP - carried):
                sink.sendall(data)
                carried = (carried + len(data)) % self.STEP
                if not carried and self.slow and to in (None, self.slow):
                    with self.ticked:
                        self.awaited = True
                        self.ticked.wait(2)  # The write that ticks may itself wait here.
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


def test_a_copy_ends_on_a_link_that_keeps_up_with_replication(make_set):
    members = make_set(3, flags=SHORT_RETENTION, start=False)
    with SlowLinks(members) as links:
        members.start()
        members.client.shop.scans.insert_many({"b": os.urandom(1 << 16)} for _ in range(128))
        outrun_retention(members)
        copier = members.followers()[0]
        with MongoClient(links.direct[members.leader()], directConnection=True) as client:

            def write(count, w):
                """Each is four steps long, and far less than one once compressed."""
                for _ in range(count):
                    update = {"q": {"_id": 0}, "u": {"memo": os.urandom(4).hex() * (1 << 17)}}
                    updates = [update | {"upsert": True}]
                    client.shop.command("update", "memos", updates=updates, writeConcern={"w": w})
                    links.tick()
                    time.sleep(0.03)

            links.slow = copier
            write(10, w=3)
            copier.stop()
            copier.wipe()
            copier.start(wait=False)
            await_log(copier, "copying the store")

            def installed():
                write(1, w="majority")
                return "installed the store" in copier.log()

            wait_until(installed, "the copy to end while the writes go on", interval=0)
            assert links.steps <= 150  # Enough for the store several times over.
