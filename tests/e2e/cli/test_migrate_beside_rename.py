"""`migrate` succeeds only if every collection has the format at its end."""

from concurrent.futures import ThreadPoolExecutor

from harness import underway, wait_until


def test_a_collection_that_takes_a_finished_name_is_migrated(make_set):
    members = make_set(1)
    shop = members.client.shop
    for name, count in {"a": 1, "b": 10_000, "c": 1}.items():
        shop[name].insert_many({"firm": i} for i in range(count))
    command = ["migrate", "--all", "--to=2", "--cluster-by=firm", "--docs-per-second=20"]
    with ThreadPoolExecutor() as pool:
        result = pool.submit(underway, *command, "--uri", members.uri)
        [job] = wait_until(lambda: [j for j in members.leader().jobs() if j["ns"] == "shop.b"])
        shop.c.rename("a", dropTarget=True)
        members.client.admin.command("controlJob", job["id"], action="limit", docsPerSecond=0)
        result.result()
    assert shop.command("collStats", "a")["storageFormat"] == 2
