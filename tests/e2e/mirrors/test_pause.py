"""What a mirror does while `finish` has stopped the source's writes."""

import contextlib

import bson
from mirror_tools import assert_equal
from relay import relay

BODY_OFFSET = 21


@contextlib.contextmanager
def watched_mirror(make_mirror, source, target, before):
    """A mirror that follows. Each of its commands to the source waits for `before(command)`."""

    def answer(request, forward):
        before(next(bson.decode_iter(request[BODY_OFFSET:])))
        return forward(request)

    with relay(source.members[0], answer) as address:
        uris = (f"mongodb://{address}/?directConnection=true", target.uri)
        with contextlib.closing(make_mirror(source, target, uris=uris)) as mirror:
            yield mirror.start().following()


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

    with watched_mirror(make_mirror, source, target, before) as mirror:
        listed.clear()
        to_swap += [("a", "spare"), ("b", "a"), ("spare", "b")]
        shop.a.create_index("firm")
        mirror.wait_until(lambda: "firm_1" in copy.b.index_information())
        mirror.wait_until(lambda: mirror.status()["activity"] == "following")
        assert set(listed) == {"a", "b"}
        mirror.finish()
    assert_equal(mirror)
