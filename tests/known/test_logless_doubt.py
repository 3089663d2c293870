"""A force names a survivor whose store has no log and does not know its term."""

import shutil

from harness import wait_until
from known_bugs import known_bug
from replica_tools import reconfigure, status


@known_bug("KB680", "a force is refused in doubt, though a named log holds every write")
def test_a_force_that_would_lose_nothing_is_accepted(make_set):
    members = make_set(3)
    logless, full = members.followers()
    members.new_client(w=3).shop.notes.insert_one({})
    wait_until(logless.client.shop.notes.find_one)
    logless.stop()
    members.wait_until_caught_up()
    members.kill_all()
    shutil.rmtree(logless.dir / "log")
    (logless.dir / "store" / "TERM").unlink()  # The note of release 0.5.1 may prove no more.
    shutil.rmtree(full.dir / "store")  # As after a crash, it has applied less than its log holds.
    for member in (logless, full):
        member.start()
    wait_until(lambda: sum(each["health"] for each in status(full)["members"]) == 2)
    reply = reconfigure(full, [full, logless], force=True, check=False)
    assert reply["ok"], reply["errmsg"]
