"""All members lose power, and one never returns."""

from harness import wait_until
from known_bugs import known_bug
from replica_tools import status


@known_bug("KB1207", "after a majority lose power, the set waits for every member")
def test_the_majority_that_returns_elects_a_leader(make_set):
    members = make_set(3)
    members.client.shop.notes.insert_one({})
    members.wait_until_caught_up()
    members.kill_all()
    back = members.members[:2]
    for member in back:
        member.clear_mark()
        member.start()
    what = f"a leader ({status(back[0]).get('note')})"
    wait_until(lambda: any(member.role() == "leader" for member in back), what, timeout=10)
