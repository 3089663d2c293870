"""Open bugs of restores."""

from harness import underway, wait_until
from known_bugs import known_bug
from replica_tools import preload


@known_bug("KB413", "after a fast clock, each restore of one backup is founded in the same second")
def test_a_second_restore_outranks_the_first(make_set, tmp_path):
    replica_set = make_set(1, start=False)
    (member,) = replica_set.members
    preload(member, "fast_clock")
    replica_set.start().client.shop.invoices.insert_one({})
    underway("backup", tmp_path / "backup", "--uri", replica_set.uri)
    del member.env["LD_PRELOAD"]

    def election():
        return wait_until(lambda: member.hello().get("electionId"))

    def restore():
        member.kill()
        member.wipe()
        underway("restore", tmp_path / "backup", "--dir", member.dir)
        member.start()
        return election()

    restore()
    member.restart()  # The next term.
    first = election()
    assert restore() > first
