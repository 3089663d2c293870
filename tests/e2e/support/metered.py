"""A set of one whose counters a test can read."""

import re
import urllib.request


class Metered:
    def __init__(self, make_set, flags=()):
        self.members = make_set(1, flags, start=False)
        (self.member,) = self.members.members
        self._port = self.members.reserve_port()
        self.member.flags = [*self.member.flags, "--http", f"127.0.0.1:{self._port}"]
        self.client = self.members.start().client

    def __getitem__(self, name):
        with urllib.request.urlopen(f"http://127.0.0.1:{self._port}/metrics") as reply:
            text = reply.read().decode()
        return float(re.search(rf"^underway_{name} (\S+)", text, re.MULTILINE)[1])
