"""A statement that is too large to be atomic meets each fault midway, beside a build and other
writes. It must still change each document once."""

import itertools
from concurrent.futures import ThreadPoolExecutor

import pytest
from hammer import Hammer
from harness import wait_until
from nemesis import Network
from pymongo import ReadPreference
from pymongo.errors import PyMongoError
from statement_tools import ROWS, SMALL_ATOMIC, counts, load, running, slow_increment


@pytest.fixture(scope="module")
def struck(make_module_set):
    members = make_module_set(3, SMALL_ATOMIC, start=False)
    network = Network(members, 1)
    yield members.start(), network
    network.close()


def kill(members, network, leader):
    leader.restart()


def terminate(members, network, leader):
    leader.stop()
    leader.start()


def wipe(members, network, leader):
    leader.kill()
    leader.wipe()
    leader.start()


def step_down(members, network, leader):
    leader.client.admin.command("replSetStepDown", 1)


def await_successor(members, leader):
    others = [member for member in members.members if member is not leader]
    wait_until(lambda: any(member.role() == "leader" for member in others), "a successor")


def pause(members, network, leader):
    leader.pause()
    await_successor(members, leader)
    leader.resume()


def partition(members, network, leader):
    network.cut([leader], members.members)
    network.cut([member for member in members.members if member is not leader], [leader])
    await_successor(members, leader)
    network.heal()


def cut_all_power(members, network, leader):
    members.kill_all()
    for member in members.members:
        member.clear_mark()
    members.start()


@pytest.mark.parametrize(
    "fault", [kill, terminate, wipe, step_down, pause, partition, cut_all_power]
)
def test_no_fault_leaves_a_statement_half_done(struck, fault):
    members, network = struck
    members.wait_until_healthy()
    collection = load(members.client[fault.__name__].c)
    hot = itertools.cycle(range(0, ROWS, 97))
    leader = members.leader()

    def hit():
        try:
            collection.update_one({"_id": next(hot)}, {"$inc": {"hits": 1}})
        except PyMongoError:
            pass

    with ThreadPoolExecutor(1) as pool, Hammer(hit):
        statement = pool.submit(slow_increment, collection)
        wait_until(lambda: running(leader, done_at_least=1), "the statement", interval=0.005)
        collection.database.command(
            "createIndexes", "c", indexes=[{"key": {"n": 1}, "name": "n"}], wait=False
        )
        fault(members, network, leader)
        answered = not statement.exception()
    assert not str(statement.exception()).startswith("not primary")  # That denies any change.
    members.wait_until_healthy()
    wait_until(lambda: not members.leader().jobs(), "the set to finish it")
    members.wait_until_caught_up()
    for member in members.members:
        own = member.client.get_database(fault.__name__, read_preference=ReadPreference.NEAREST)
        assert counts(own.c) == {1: ROWS}
        assert own.command("validate", "c")["valid"]
        job = [job for job in member.jobs(all=True) if job["kind"] == "update"][-1]
        assert (job["ns"], job["phase"]) == (collection.full_name, "done")
        assert job["docsChanged"] == ROWS
        # The statement can end before a leader that gives notice has handed over.
        assert job["resumes"] > 0 or fault in (terminate, step_down)
        assert job["resumes"] == 0 or not answered
