"""`underway jobs explain`."""

import json

from harness import underway, wait_until


def test_it_says_where_the_time_went_and_why_the_last_member_was_last(make_set):
    members = make_set(3)
    shop, admin = members.client.shop, members.client.admin
    shop.invoices.insert_many({"_id": i, "firm": i % 7} for i in range(5000))
    index = {"name": "firm", "key": {"firm": 1}}
    job = shop.command("createIndexes", "invoices", indexes=[index], wait=False, docsPerSecond=1)
    job = job["jobId"]

    def cli(*words, check=True):
        return underway("jobs", *words, "--uri", members.uri, check=check)

    def explained():
        reply = json.loads(cli("explain", job, "--json").stdout)
        return reply["last"], {each["address"]: each for each in reply["members"]}

    def spent(member, activity):
        phases = explained()[1][member.address]["phases"]
        return sum(phase["activities"][activity] for phase in phases)

    wait_until(lambda: "mostly held by its rate limit" in cli("list").stdout)
    admin.command("controlJob", job, action="pause")
    late, other = members.followers()
    paused = wait_until(lambda: spent(late, "stopped"))
    wait_until(lambda: spent(late, "stopped") > paused + 1)
    late.restart()
    late.wait_until_serving()
    assert spent(late, "stopped") >= paused

    admin.command("controlJob", job, action="resume", docsPerSecond=0)
    wait_until(lambda: all(each.get("phase") == "done" for each in explained()[1].values()))
    wait_until(lambda: spent(other, "computing"))
    last, parts = explained()
    assert " took longest: " in last and "The median member took" in last
    for part in parts.values():
        assert "scan" in [phase["phase"] for phase in part["phases"]]
        for phase in part["phases"]:
            assert abs(sum(phase["activities"].values()) - phase["seconds"]) < 1e-6
            assert phase["limitSeconds"] <= phase["seconds"] + 1e-6

    other.kill()
    text = cli("explain", job).stdout
    assert (
        "STOPPED" in text and "CORE-SECONDS" in text and f"{other.address} has no figures" in text
    )
    assert "no member knows a job 999" in cli("explain", 999, check=False).stderr
