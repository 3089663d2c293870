"""Writes that wait for one of a driver's connections while the leader changes."""

from concurrent.futures import ThreadPoolExecutor

from harness import wait_until

WRITERS, CONNECTIONS = 12, 3


def test_they_are_retried_when_a_leader_steps_down_for_lack_of_a_majority(make_set):
    members = make_set(3)
    leader, followers = members.leader(), members.followers()
    client = members.new_client(maxPoolSize=CONNECTIONS)
    notes = client.shop.notes
    notes.insert_one({})
    with ThreadPoolExecutor(WRITERS) as pool:
        for follower in followers:
            follower.pause()
        writes = [pool.submit(notes.insert_one, {}) for _ in range(WRITERS)]
        wait_until(lambda: not leader.hello()["isWritablePrimary"], "the leader to step down")
        for follower in followers:
            follower.resume()
        for write in writes:
            write.result()
    assert notes.count_documents({}) == 1 + WRITERS
