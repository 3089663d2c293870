"""An index commits in the source of a mirror that is finishing."""

from concurrent.futures import ThreadPoolExecutor

from harness import wait_until
from job_tools import Job
from replica_tools import preload, reconfigure
from tight_disks import BELOW_THE_LINE_FOR_JOBS

ROOMY = 4 << 30


def test_an_index_that_commits_during_a_finish_arrives(make_set, make_mirror, tmp_path):
    source, target = make_set(3, name="old", start=False), make_set(1, name="new")
    late, *others = source.members
    ballast = tmp_path / "ballast"
    ballast.touch()
    preload(late, "small_disk")
    late.env |= {"DISK_DIR": str(ballast), "DISK_BYTES": str(ROOMY)}
    passive = {member: {"priority": 0} for member in others}
    wait_until(lambda: reconfigure(source.start(), source.members, passive))
    wait_until(lambda: source.leader() is late, "the only member that may lead")
    original, copy = source.client.shop.c, target.client.shop.c
    original.create_index("serial", unique=True)
    original.insert_many({"serial": number} for number in range(3000))
    mirror = make_mirror(source, target).start().following()
    index = {"key": {"firm": 1}, "name": "firm"}
    reply = source.client.shop.command(
        "createIndexes", "c", indexes=[index], wait=False, docsPerSecond=1
    )
    job = Job(source, reply["jobId"])
    with ballast.open("w") as file:
        file.truncate(ROOMY - BELOW_THE_LINE_FOR_JOBS)
    job.wait(late, lambda state: "disk space" in state.get("note", ""), "the lack of room")
    with ThreadPoolExecutor(1) as pool:
        finish = pool.submit(mirror.finish)
        wait_until(lambda: copy.index_information()["serial_1"].get("unique"), "the last listing")
        job.limit(0)
        job.wait(late, lambda state: state["committed"], "the commit")
        original.insert_many({"serial": -number} for number in range(1, 101))

        def has_listed_again():
            status = mirror.status()
            return status["changes"] > 100 and "waiting" in status["activity"]

        wait_until(has_listed_again)
        ballast.unlink()
        finish.result()
    assert "firm" in copy.index_information()
