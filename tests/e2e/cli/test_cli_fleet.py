"""Rolling work across a fleet of one-member sets."""

import json
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import BINARY, TIMEOUT, underway, wait_until


class Fleet:
    def __init__(self, make_set, path):
        self.sets = [make_set(1, name=f"set{i}") for i in range(4)]
        self.invoices = [replica_set.client.shop.invoices for replica_set in self.sets]
        for collection in self.invoices:
            collection.insert_many({"_id": i, "firm": i % 7, "number": i} for i in range(500))
        lines = ["\ufeff# Saved on Windows", "", *(replica_set.uri for replica_set in self.sets)]
        path.write_text("\r\n".join(lines))
        self.path = path

    def run(self, *args, code=0):
        result = underway("fleet", *args, "--sets", self.path, "--json", check=False)
        assert result.returncode == code, result.stdout + result.stderr
        return json.loads(result.stdout)["sets"]

    def states(self, *args, code=0):
        return [entry["state"] for entry in self.run(*args, code=code)]

    def have(self, index):
        return [index in collection.index_information() for collection in self.invoices]

    def jobs(self):
        return [replica_set.members[0].jobs() for replica_set in self.sets]


@pytest.fixture
def fleet(make_set, tmp_path):
    return Fleet(make_set, tmp_path / "sets.txt")


def test_a_failure_stops_the_roll_and_running_again_continues(fleet):
    create = ("index", "create", "shop.invoices", "number", "--unique", "--parallel", 1)
    fleet.invoices[1].insert_one({"_id": -1, "number": 5})
    assert fleet.states(*create, code=1) == ["done", "failed", "skipped", "skipped"]
    assert fleet.have("number_1") == [True, False, False, False]
    fleet.invoices[1].delete_one({"_id": -1})
    assert fleet.states(*create) == ["done"] * 4
    assert fleet.have("number_1") == [True] * 4


def test_the_canary_goes_alone_and_an_interrupted_roll_is_joined(fleet):
    create = ["index", "create", "shop.invoices", "firm", "--parallel=2"]
    command = [BINARY, "fleet", *create, "--docs-per-second=1", "--sets", fleet.path]

    def working():
        return [bool(jobs) for jobs in fleet.jobs()]

    def lift_limits():
        for replica_set, jobs in zip(fleet.sets, fleet.jobs(), strict=True):
            for job in jobs:
                underway("jobs", "limit", job["id"], 0, "--uri", replica_set.uri)

    with subprocess.Popen(command) as roll:
        try:
            wait_until(lambda: any(working()))
            assert [bool(entry["jobs"]) for entry in fleet.run("status")] == [1, 0, 0, 0]
            underway("jobs", "limit", fleet.jobs()[0][0]["id"], 0, "--uri", fleet.sets[0].uri)
            wait_until(lambda: working() == [False, True, True, False])
        finally:
            roll.kill()
    lift_limits()
    assert fleet.states(*create) == ["done"] * 4
    assert fleet.have("firm_1") == [True] * 4
    assert [len(each.members[0].jobs(all=True)) for each in fleet.sets] == [1] * 4


def test_an_unreachable_canary_stops_the_roll_and_no_other_set_does(fleet):
    migrate = ("migrate", "shop.invoices", "--to", 2, "--cluster-by", "firm")
    fleet.sets[0].members[0].pause()
    fleet.sets[2].members[0].kill()
    assert [entry["ok"] for entry in fleet.run("status", code=1)] == [False, True, False, True]
    assert fleet.states(*migrate, code=1) == ["unreachable", "skipped", "unreachable", "skipped"]
    assert [each.members[0].jobs(all=True) for each in fleet.sets[1::2]] == [[], []]
    fleet.sets[0].members[0].resume()
    assert fleet.states(*migrate, code=1) == ["done", "done", "unreachable", "done"]
    for collection in fleet.invoices[1::2]:
        assert collection.database.command("collStats", "invoices")["storageFormat"] == 2


def test_a_canary_with_a_silent_member_still_goes_first(make_set, tmp_path):
    canary, other = make_set(3, name="canary"), make_set(1, name="other")
    canary.client.shop.c.insert_many([{"n": 1}, {"n": 1}])
    other.client.shop.c.insert_one({"n": 1})
    silent, seed = canary.followers()
    silent.kill()
    (path := tmp_path / "sets.txt").write_text(f"mongodb://{seed.address}\n{other.uri}")
    address = ("127.0.0.1", silent.port)
    # With its backlog full, a dial hangs as it does to a machine that is off.
    with socket.create_server(address, backlog=0), socket.socket() as filler:
        filler.setblocking(False)
        filler.connect_ex(address)
        create = ("index", "create", "shop.c", "n", "--unique", "--json")
        result = underway("fleet", *create, "--sets", path, check=False)
    assert [each["state"] for each in json.loads(result.stdout)["sets"]] == ["failed", "skipped"]


def test_a_canary_that_answers_late_still_goes_first(make_set, tmp_path):
    canary, other = make_set(1, name="canary"), make_set(1, name="other")
    canary.client.shop.c.insert_many([{"n": 1}, {"n": 1}])
    other.client.shop.c.insert_one({"n": 1})
    path = tmp_path / "sets.txt"
    path.write_text(f"{canary.uri}&connectTimeoutMS={TIMEOUT * 1000}\n{other.uri}")
    canary.members[0].pause()
    create = ("index", "create", "shop.c", "n", "--unique", "--json")
    with ThreadPoolExecutor(1) as pool:
        roll = pool.submit(underway, "fleet", *create, "--sets", path, check=False)
        time.sleep(3)
        canary.members[0].resume()
    sets = json.loads(roll.result().stdout)["sets"]
    assert [each["state"] for each in sets] == ["failed", "skipped"]


def test_a_bad_line_is_named_before_any_work(fleet):
    fleet.path.write_text(f"{fleet.sets[0].uri}\n\n{fleet.sets[1].members[0].address}\n")
    result = underway("fleet", "index", "create", "a.b", "c", "--sets", fleet.path, check=False)
    assert result.returncode == 1 and "line 3" in result.stderr
    assert fleet.sets[0].client.list_database_names() == ["shop"]
