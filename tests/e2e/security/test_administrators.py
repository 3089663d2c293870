"""Who may change users and control jobs."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from locked_set import create_first_user, key_flags
from pymongo.errors import OperationFailure
from refusals import refused

ROUNDS = 30


@pytest.mark.parametrize("command", [{"dropUser": None}, {"updateUser": None, "roles": []}])
def test_two_administrators_cannot_remove_each_other(make_set, tmp_path, command):
    members = make_set(1, flags=["--auth", *key_flags(tmp_path / "key")])

    def create(creator, name):
        if creator is None:
            create_first_user(members, name, "secret", "root")
        else:
            creator.admin.command("createUser", name, pwd="secret", roles=["root"])
        client = members.new_client(username=name, password="secret")
        client.admin.command("usersInfo")
        return name, client

    def removes(client, name):
        try:
            return client.admin.command(command | {next(iter(command)): name})["ok"] == 1
        except OperationFailure as error:
            assert error.code == 13
            return False

    survivor = create(None, "first")
    with ThreadPoolExecutor(2) as pool:
        for number in range(ROUNDS):
            pair = [survivor, create(survivor[1], f"user{number}")]
            won = list(pool.map(removes, [pair[0][1], pair[1][1]], [pair[1][0], pair[0][0]]))
            assert sum(won) == 1
            survivor = pair[won.index(True)]


def test_a_refusal_to_control_a_job_does_not_name_its_database(make_set, tmp_path):
    members = make_set(1, flags=["--auth", *key_flags(tmp_path / "key")])
    create_first_user(members, "root", "secret", "root")
    root = members.new_client(username="root", password="secret")
    root.admin.command("createUser", "guest", pwd="secret", roles=[])
    root.payroll.salaries.insert_many({"firm": n} for n in range(500))
    index = {"key": {"firm": 1}, "name": "firm"}
    job = root.payroll.command(
        "createIndexes", "salaries", indexes=[index], docsPerSecond=1, wait=False
    )["jobId"]
    guest = members.new_client(username="guest", password="secret")
    with refused(13) as caught:
        guest.admin.command("controlJob", job, action="pause")
    assert "payroll" not in str(caught.value.details)
