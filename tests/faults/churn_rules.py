"""What the churn's writes and queries mean, written apart from the product, and its checker."""

import math
from bisect import bisect_left
from collections import Counter, defaultdict
from heapq import nlargest, nsmallest

FIRMS, DUES, TAGS = 50, 10_000, 300
STATES = ("new", "open", "open", "paid", "paid", "paid", "paid", "paid")
ORDERS = ("due", "tags", "label", "_id")
MISSING, EMPTY_ARRAY = -1, -2  # Where these sort. Every number in a job is at least 0.


def job(id_, number):
    """The document that the write with this number inserts."""
    mix = (id_ * 7919 + number) * 0x9E3779B97F4A7C15 >> 24
    tags = [(mix >> shift) % TAGS for shift in (9, 17, 25)[: mix % 4]]
    document = {
        "_id": id_,
        "v": number,
        "firm": (mix >> 3) % FIRMS,
        "state": STATES[(mix >> 11) % len(STATES)],
        "due": (mix >> 15) % DUES,
        "tags": tags[0] if len(tags) == 1 and mix & 4 else tags,
        # Some labels begin with others, and many differ only after their first bytes.
        "label": "invoice/" + str(mix % 7) * ((mix >> 5) % 12) + str(mix >> 20)[-1 - mix % 3 :],
        "items": [
            {"sku": (mix >> n) % TAGS, "qty": (mix >> n) % 7} for n in (2, 13)[: 1 + id_ % 2]
        ],
        "pad": "x" * (mix % 400 + 1500 * (id_ % 10 < 2)),
    }
    if id_ % 97 == 0:
        document["rare"] = (None, [], mix % 9, [mix % 9, 11])[(mix >> 7) % 4]
    if id_ % 1009 == 0:
        del document["tags"]
    return document


def elements(document, field):
    value = document.get(field, [])
    return value if isinstance(value, list) else [value]


def _between(field, low, high):
    return {field: {"$gte": low, "$lt": high}}, lambda d: low <= d[field] < high


def _state(state):
    return {"state": state}, lambda d: d["state"] == state


def _ready(state, due):
    query = {"state": state, "due": {"$lt": due}}
    return query, lambda d: d["state"] == state and d["due"] < due


def _expr_in(field, values):
    """An expression takes an array whole."""
    return {"$expr": {"$in": [f"${field}", values]}}, lambda d: d.get(field) in values


def _expr_or(low, high):
    query = {"$expr": {"$or": [{"$lt": ["$due", low]}, {"$gte": ["$due", high]}]}}
    return query, lambda d: d["due"] < low or d["due"] >= high


def _expr_either(due, firm):
    query = {"$expr": {"$or": [{"$lt": ["$due", due]}, {"$eq": ["$firm", firm]}]}}
    return query, lambda d: d["due"] < due or d["firm"] == firm


def _tagged(least):
    return {"tags": {"$gte": least}}, lambda d: any(tag >= least for tag in elements(d, "tags"))


def _unpaid(firm):
    query = {"firm": firm, "state": {"$ne": "paid"}}
    return query, lambda d: d["firm"] == firm and d["state"] != "paid"


def _both_tags(*tags):
    return {"tags": {"$all": tags}}, lambda d: set(tags) <= set(elements(d, "tags"))


def _item(sku, qty):
    """A null also matches an item that has no `sku`."""
    query = {"items": {"$elemMatch": {"sku": sku, "qty": qty}}}
    return query, lambda d: any((i.get("sku"), i.get("qty")) == (sku, qty) for i in d["items"])


def _either(firm, tag, least, due):
    tagged = {"tags": tag, "$and": [{"tags": {"$gte": least}}]}
    query = {"$or": [{"firm": firm, "due": {"$lt": due}}, tagged]}

    def test(d):
        tags = elements(d, "tags")
        return d["firm"] == firm and d["due"] < due or tag in tags and max(tags) >= least

    return query, test


FILTERS = {
    "all": lambda: ({}, lambda _: True),
    "between": _between,
    "state": _state,
    "ready": _ready,
    "expr in": _expr_in,
    "expr or": _expr_or,
    "expr either": _expr_either,
    "tagged": _tagged,
    "unpaid": _unpaid,
    "both tags": _both_tags,
    "item": _item,
    "either": _either,
}


def parse_filter(spec):
    """Returns the filter that is sent, and the same as a function."""
    return FILTERS[spec[0]](*spec[1:])


def _changed(document, values):
    result = document.copy()
    for path, value in values.items():
        if path.startswith("items."):
            _, place, field = path.split(".")
            items, place = result["items"], int(place)
            item = (items[place] if place < len(items) else {}) | {field: value}
            result["items"] = [*items[:place], item, *items[place + 1 :]]
        else:
            result[path] = value
    return result


def applied(documents, write):
    """The state after a write. `documents` stays as it is."""
    number, (_, test) = write["number"], parse_filter(write["filter"])
    if "values" in write:
        change = write["values"] | {"v": number}
        return {id_: _changed(d, change) if test(d) else d for id_, d in documents.items()}
    result = {id_: d for id_, d in documents.items() if not test(d)}
    if write["fill"]:
        result.update((id_, job(id_, number)) for id_ in range(*write["filter"][2:]))
    return result


def _sort_key(field, direction):
    if field != "tags":
        return lambda d: d[field]
    pick = min if direction == 1 else max
    return lambda d: pick(elements(d, field), default=EMPTY_ARRAY if field in d else MISSING)


def _is_sorted_answer(read, matching):
    """Among equal keys any documents may come, in any order."""
    key, least = _sort_key(read["field"], read["direction"]), read["direction"] == 1
    keys = (nsmallest if least else nlargest)(read["skip"] + read["limit"], map(key, matching))
    ids = {id_ for id_, _ in read["answer"]}
    known = {(d["_id"], d["v"]): d for d in matching if d["_id"] in ids}
    rows = [known.pop(tuple(row), None) for row in read["answer"]]
    return None not in rows and list(map(key, rows)) == keys[read["skip"] :]


def is_answer(read, documents):
    matching = list(filter(parse_filter(read["filter"])[1], documents.values()))
    if read["form"] == "sorted":
        return _is_sorted_answer(read, matching)
    if read["form"] == "distinct":
        values = {value for d in matching for value in elements(d, read["field"])}
        return Counter(read["answer"]) == Counter(values)
    if read["form"] == "count":
        return read["answer"] == len(matching)
    sums = [sum(d[field] for d in matching) for field in ("_id", "v", "due", "firm")]
    return read["answer"] == [len(matching), *sums, sum(len(d["pad"]) for d in matching)]


def check_churn(attempts, views, report):
    """A *view* is some reads of one snapshot. That must be one state, which holds every write that
    was acknowledged before the view began. Within a write's transaction it holds that write too.

    `attempts` are the acknowledged ones: there is one writer, and it repeats each write until then.
    """
    writes = sorted(attempts, key=lambda write: write["number"])
    sent, answered = [write["sent at"] for write in writes], [write["end"] for write in writes]
    due = defaultdict(list)
    for view in views:
        due[bisect_left(answered, view["start"])].append(view)
    documents, waiting = {}, []
    for count, write in enumerate([*writes, None]):
        waiting = [
            view
            for view in waiting + due[count]
            if not all(is_answer(read, documents) for read in view["reads"])
        ]
        next_sent = sent[count] if write else math.inf
        for view in waiting:
            if view["end"] < next_sent:
                report("answer", "no state of the churn gives these answers", _brief(view))
        waiting = [view for view in waiting if view["end"] >= next_sent]
        if write:
            after = applied(documents, write)
            if not all(is_answer(read, after) for read in write["reads"]):
                report("isolation", "a transaction does not see its own write", _brief(write))
            documents = documents if write["aborts"] else after


def _brief(event):
    return event | {
        "reads": [read | {"answer": str(read["answer"])[:80]} for read in event["reads"]]
    }
