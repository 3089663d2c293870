"""What a mirror does while `finish` has stopped the source's writes."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import wait_until
from merge_tools import ROWS, control, load, midway
from mirror_tools import BLOCKED, assert_equal, documents, watched_mirror
from replica_tools import running_out, unfinished_output


def test_the_pause_lists_the_indexes_only_of_redefined_collections(make_set, make_mirror):
    source, target = make_set(1, name="old"), make_set(1, name="new")
    shop = source.client.shop
    for name in ("idle", "indexed", "renamed"):
        shop[name].create_index("serial", unique=True)
    paused, listed = [], set()

    def before(command):
        if "setWriteBlock" in command and not paused:
            shop.indexed.create_index("firm", unique=True)
            shop.renamed.rename("moved")
            paused.append(True)
        elif "listIndexes" in command and paused:
            listed.add(command["listIndexes"])

    with watched_mirror(make_mirror, source, target, before) as mirror:
        mirror.finish()
    assert_equal(mirror)
    assert listed == {"indexed", "moved"}


def test_names_swapped_beside_a_listing_leave_other_collections_alone(make_set, make_mirror):
    source, target = make_set(1, name="old"), make_set(1, name="new")
    shop, copy = source.client.shop, target.client.shop
    for name in ("idle", "a", "b"):
        shop[name].create_index(name)
    to_swap, listed = [], []

    def before(command):
        if "listIndexes" not in command:
            return
        listed.append(command["listIndexes"])
        if to_swap:
            while to_swap:
                old, new = to_swap.pop(0)
                shop[old].rename(new)
            mirror.wait_until(lambda: "b_1" in copy.a.index_information())
            mirror.wait_until(lambda: "a_1" in copy.b.index_information())

    with watched_mirror(make_mirror, source, target, before) as mirror:
        listed.clear()
        to_swap += [("a", "spare"), ("b", "a"), ("spare", "b")]
        shop.a.create_index("firm")
        mirror.wait_until(lambda: "firm_1" in copy.b.index_information())
        mirror.wait_until(lambda: mirror.status()["activity"] == "following")
        assert set(listed) == {"a", "b"}
        mirror.finish()
    assert_equal(mirror)


def unfinished_outputs(db):
    return [name for name in db.list_collection_names() if name.startswith("tmp.underway_out.")]


def held_output(members):
    output = running_out(members.client.shop)
    output.insert_one({"firm": 1})
    return output


@pytest.mark.parametrize("begins", ["before the finish", "just before the pause"])
def test_the_pause_fails_a_running_out_and_leaves_nothing_of_it(make_set, make_mirror, begins):
    source, target = make_set(1, name="old"), make_set(1, name="new")
    shop = source.client.shop
    shop.report.insert_many({"n": list(range(10_000))} for _ in range(100))
    costly = {"$sum": {"$map": {"input": {"$range": [0, 1000]}, "in": {"$add": ["$$this", "$n"]}}}}
    slow = [{"$unwind": "$n"}, {"$project": {"_id": 0, "sum": costly}}, {"$out": "report"}]
    outs = []

    def begin():
        outs.append(pool.submit(shop.report.aggregate, slow))
        wait_until(lambda: any(shop[name].find_one() for name in unfinished_outputs(shop)))

    def before(command):
        if "setWriteBlock" in command and not outs:
            begin()

    with (
        ThreadPoolExecutor(1) as pool,
        watched_mirror(make_mirror, source, target, before) as mirror,
    ):
        if begins == "before the finish":
            begin()
        mirror.finish()
    assert outs[0].exception().code == BLOCKED
    wait_until(lambda: not unfinished_outputs(shop))
    assert_equal(mirror)


def test_the_drop_of_a_failed_out_is_no_write_in_spite_of_the_block(make_set, make_mirror):
    source, target = make_set(1, name="old"), make_set(1, name="new")
    shop = source.client.shop
    shop.c.insert_one({})
    held_output(source).create_index("firm")
    seen = set()

    def before(command):
        if "setWriteBlock" in command:
            seen.add("block")
        elif "listJobs" in command and seen == {"block"}:
            seen.add("restart")
            source.members[0].restart()
            wait_until(lambda: not unfinished_outputs(shop), "the new leader's clean-up")

    with watched_mirror(make_mirror, source, target, before) as mirror:
        mirror.finish()
    assert "restart" in seen
    assert_equal(mirror)


@pytest.mark.parametrize("scope", [[], ["--where", '{"firm": 1}']])
def test_a_collection_that_is_merely_named_like_an_output_moves(make_set, make_mirror, scope):
    source, target = make_set(1, name="old"), make_set(1, name="new")
    mine = unfinished_output(source.client.shop, 1)
    mine.insert_one({"firm": 1})
    make_mirror(source, target, *scope).start().following().finish()
    assert documents(target.client.shop[mine.name]) == documents(mine) != []


def test_finish_waits_for_a_merge_that_runs_as_a_job(make_set, make_mirror):
    source, target = make_set(1, name="old"), make_set(1, name="new")
    shop = source.client.shop
    load(shop)
    mirror = make_mirror(source, target).start().following()
    with midway(shop, [{"$merge": "t"}]) as (job, merge), ThreadPoolExecutor(1) as pool:
        finish = pool.submit(mirror.finish)
        mirror.wait_until(lambda: "waiting" in mirror.status()["activity"])
        control(shop, job, "limit", docsPerSecond=0)
        finish.result()
        merge.result()
    assert target.client.shop.t.count_documents({}) == ROWS


def test_the_way_back_begins_while_a_failed_out_lingers(make_set, make_mirror):
    old, new = make_set(1, name="old"), make_set(1, name="new")
    old.client.shop.c.insert_one({})
    output = held_output(old)
    output.insert_many({"firm": firm} for firm in range(3000))
    index = {"key": {"firm": 1}, "name": "firm"}
    old.client.shop.command(
        "createIndexes", output.name, indexes=[index], wait=False, docsPerSecond=1
    )
    make_mirror(old, new).start().following().finish()
    assert not unfinished_outputs(new.client.shop)
    back = make_mirror(new, old).start().following()
    back.finish()
    assert_equal(back)


@pytest.mark.parametrize("begins", ["before the finish", "just before the pause"])
def test_a_move_of_one_firm_does_not_finish_beside_a_running_out(make_set, make_mirror, begins):
    source, target = make_set(1, name="old"), make_set(1, name="new")
    source.client.shop.c.insert_one({"firm": 1})
    outputs = []

    def before(command):
        if "setWriteBlock" in command and not outputs:
            outputs.append(held_output(source))

    if begins == "before the finish":  # A move that is running could see its first name.
        outputs.append(held_output(source))
    with (
        ThreadPoolExecutor(1) as pool,
        watched_mirror(make_mirror, source, target, before, "--where", '{"firm": 1}') as mirror,
    ):
        if begins == "just before the pause":
            assert "a $out began" in mirror.try_finish().stderr
            mirror.wait_until(lambda: mirror.status()["activity"] == "following")
        finish = pool.submit(mirror.finish)
        mirror.wait_until(lambda: "waiting" in mirror.status()["activity"])
        outputs[0].rename("report")
        finish.result()
    assert_equal(mirror)
