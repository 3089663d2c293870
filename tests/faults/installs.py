"""Notices when a member takes another's store, and with it that one's progress.

It reads the disk, since a member may die between the switch and its report of it. The switch is the
rename that makes a store's next generation, and nothing else makes one (docs/formats.md).
"""

import time


def generation(member):
    """A new store begins at 1."""
    paths = (member.dir / "store").glob("generation-*")
    return max((int(path.name.removeprefix("generation-")) for path in paths), default=1)


class Installs:
    def __init__(self, members, recorder):
        self._recorder = recorder
        self._generations = {member: generation(member) for member in members}
        self._counted = dict.fromkeys(members, time.monotonic())

    def count(self):
        """Records and returns the members that have switched since they were last looked at."""
        return [member for member in self._generations if self._look(member)]

    def replace_disk(self, member, replace):
        """The generation that `replace` leaves in a stopped member's directory is no switch."""
        self._look(member)
        replace()
        self._generations[member] = generation(member)

    def _look(self, member):
        since, self._counted[member] = self._counted[member], time.monotonic()
        found = generation(member)
        switched = found > self._generations[member]
        if not (member.dir / "install").exists():  # Else its jobs may switch after this look.
            self._generations[member] = found
        if switched:
            self._recorder.note("install", start=since, host=member.address)
        return switched
