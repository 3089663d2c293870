"""The checker can fail: each test doctors a small history that passes as it stands."""

import pytest
from check import History

MEMBER = "a:1"
FIRM = {"firm": 1}


def invoice(id_, stamp=1, **fields):
    return {"_id": id_, "book": id_ % 2, "firm": 1, "total": 10, "stamp": stamp} | fields


class Script:
    """Requests follow one another, and each write takes the next position."""

    def __init__(self):
        self.events = []
        self.position = 100
        self.tokens = []
        for id_ in (0, 1):
            self.write(id_, {"insert": "c", "documents": [invoice(id_)]})

    def add(self, type_, **fields):
        now = len(self.events) + 1
        event = {"type": type_, "start": now, "end": now + 0.5, "member": MEMBER}
        self.events.append(event | {"position": self.position} | fields)
        return self.events[-1]

    def write(self, book, command, n=1, errors=()):
        self.position += 1
        labels = {"collection": "c", "book": book, "number": len(self.events)}
        reply = {"n": n, "errors": list(errors)}
        return self.add("write", command=command | {"txnNumber": 1}, reply=reply, **labels)

    def update(self, id_, n=1, errors=(), **fields):
        updates = [{"q": {"_id": id_}, "u": {"$set": fields}}]
        return self.write(id_ % 2, {"update": "c", "updates": updates}, n, errors)

    def read(self, *answer, session="s", leader=False, form="find", **fields):
        labels = {"collection": "c", "filter": FIRM, "session": session, "leader": leader}
        return self.add("read", answer=list(answer), form=form, **labels, **fields)

    def append(self, token, **fields):
        self.position += 1
        self.tokens = [*self.tokens, token]
        return self.add("append", list="l", token=token, tokens=self.tokens, session="w", **fields)

    def read_list(self, tokens, session="s", **fields):
        return self.add(
            "read list", list="l", tokens=tokens, session=session, leader=False, **fields
        )

    def count(self, counter, number, n=1, **fields):
        self.position += 1
        labels = {"collection": "c", "counter": counter, "number": number, "expected": [2]}
        outcome = fields or {"reply": {"n": n, "errors": []}}
        return self.add("count", **labels, **outcome)

    def read_sheet(self, way=None, **found):
        self.add("sheet", rows=2)
        found = {"rows": 2, "hit": 0, "round": [0], "batch": [0]} | found
        self.add("read sheet", collection="c", way=way, found=found, session="s", leader=True)

    def job(self, phase, percent, age=1.0, **fields):
        job = {"id": 7, "phase": phase, "percent": percent}
        job |= {"docsDone": 0, "docsRedone": 0, "resumes": 0} | fields
        self.add("jobs", host=MEMBER, jobs=[job | {"checkpointAgeSeconds": age}])

    def outcome(self, *phases, ready=False, error="E11000 serial: 400.5", **fields):
        end = {"code": 11000, "error": error, "ready": ready}
        ends = {str(host): end | {"phase": phase} for host, phase in enumerate(phases)}
        self.add("outcome", kind="unique", serial=400.5, ends=ends, **fields)

    def history(self, last=None):
        last = {"type": "lists", "lists": {"l": self.tokens if last is None else last}}
        return History([dict(event) for event in [*self.events, last, {"type": "finished"}]])

    def broken(self, last=None):
        return {rule for rule, _, _ in self.history(last).check().violations}


@pytest.fixture
def script():
    return Script()


def test_a_follower_may_be_behind_and_a_read_may_see_a_write_in_flight(script):
    script.update(0, stamp=2)
    script.read(invoice(0), invoice(1), position=102)
    script.read(invoice(0, 2), invoice(1), leader=True)
    script.update(1, firm=2)["end"] = 100
    script.read(invoice(0, 2), invoice(1), leader=True, position=103)
    script.read(invoice(0, 2))
    script.read({"_id": 0, "count": 1, "total": 10}, form="totals")
    assert script.broken() == set()


@pytest.mark.parametrize(
    "answer",
    [
        [invoice(0), invoice(0), invoice(1)],
        [invoice(0), invoice(1), invoice(2)],
        [invoice(0, total=11), invoice(1)],
        [invoice(0), invoice(1), invoice(3, book=5)],
    ],
)
def test_an_answer_that_no_state_gives(script, answer):
    script.read(*answer)
    assert script.broken() == {"answer"}


def test_an_answer_from_an_incomplete_index(script):
    script.write(0, {"insert": "c", "documents": [invoice(2)]})
    script.read(invoice(2), invoice(1))
    assert script.broken() == {"answer"}


def test_a_wrong_total_or_order(script):
    script.read({"_id": 0, "count": 1, "total": 11}, form="totals")
    assert script.broken() == {"answer"}
    script.events.pop()
    script.update(1, total=20)
    script.read(invoice(0), invoice(1, total=20), form="sorted")
    assert script.broken() == {"answer"}


def test_a_read_of_a_write_that_is_yet_to_be_sent(script):
    script.read(invoice(0, 2), invoice(1))
    script.update(0, stamp=2)
    assert script.broken() == {"answer"}


def test_an_answer_that_mixes_two_snapshots(script):
    script.update(0, stamp=2)
    script.update(1, stamp=2)
    script.read(invoice(0), invoice(1, 2))
    assert script.broken() == {"one snapshot"}


@pytest.mark.parametrize("position", [102, 103])
def test_a_stale_leader_read_whatever_position_it_claims(script, position):
    script.update(0, stamp=2)
    script.read(invoice(0), invoice(1), leader=True, position=position)
    assert script.broken() == {"leader read"}


def test_a_leader_read_that_misses_what_another_read_saw(script):
    script.update(0, stamp=2)["end"] = 100
    script.read(invoice(0, 2), invoice(1), session="other")
    script.read(invoice(0), invoice(1), leader=True)
    assert script.broken() == {"leader read"}


@pytest.mark.parametrize("position", [102, 103])
def test_a_session_that_goes_back(script, position):
    script.update(0, stamp=2)
    script.read(invoice(0, 2), invoice(1))
    script.read(invoice(0), invoice(1), position=position)
    assert script.broken() == {"session"}


def test_a_session_that_misses_its_own_write(script):
    script.append(1)
    script.read_list([], session="other", position=102)
    assert script.broken() == set()
    script.read_list([], session="w", position=102)
    assert script.broken() == {"session"}


@pytest.mark.parametrize("stamp, position", [(1, 103), (2, 102)])
def test_a_reply_that_misstates_its_snapshot(script, stamp, position):
    script.update(0, stamp=2)
    script.read(invoice(0, stamp), invoice(1), position=position)
    assert script.broken() == {"position"}


@pytest.mark.parametrize("after, broken", [("kill", set()), ("restore", {"stale member"})])
def test_a_member_that_answers_before_it_has_caught_up(script, after, broken):
    script.update(0, stamp=2)
    script.add("boot", host=MEMBER, after=after)
    script.read(invoice(0), invoice(1), position=102)
    assert script.broken() == broken


def test_lost_reordered_and_repeated_appends(script):
    script.append(1)
    script.append(2)
    assert script.broken() == set()
    assert script.broken(last=[1]) == {"lost write"}
    assert "order" in script.broken(last=[2, 1])
    assert script.broken(last=[1, 2, 2]) == {"retry"}
    assert script.broken(last=[1, 2, 9]) == {"answer"}


def test_an_unanswered_append_may_or_may_not_happen(script):
    del script.append(1, error="timed out", code=None)["tokens"]
    assert script.broken(last=[]) == script.broken(last=[1]) == set()
    script.read_list([1])
    assert script.broken(last=[]) == {"answer"}


def test_a_write_that_is_placed_before_an_earlier_one(script):
    script.update(0, stamp=2)["position"] = 102
    assert script.broken() == {"order"}


def test_replies_that_the_documents_do_not_explain(script):
    first = script.write(0, {"insert": "c", "documents": [invoice(2)]})
    script.events.append(first | {"reply": {"n": 0, "errors": [11000]}})
    assert script.broken() == {"retry"}
    script.events.pop()
    script.update(2, n=0, stamp=2)
    assert script.broken() == {"write reply"}


def test_a_unique_index_that_takes_a_duplicate_or_refuses_a_free_key(script):
    script.update(0, ticket=1)
    script.update(1, n=0, errors=[11000], ticket=1)
    assert script.broken() == set()
    script.update(1, ticket=1)
    assert script.broken() == {"unique"}
    script.events.pop()
    script.update(1, n=0, errors=[11000], ticket=2)
    assert script.broken() == {"unique"}


@pytest.mark.parametrize(
    "phases, fields, broken",
    [
        (["done", "done"], {"twin": False}, set()),
        (["aborted", "aborted"], {"twin": True}, set()),
        (["done", "done"], {"twin": True}, {"unique"}),
        (["done", "aborted"], {"twin": True}, {"outcome"}),
        (["aborted", "aborted"], {}, {"outcome"}),
        (["aborted", "aborted"], {"mended": "late"}, set()),
        (["aborted", "aborted"], {"mended": "early"}, {"outcome"}),
        (["aborted", "aborted"], {"twin": True, "ready": True}, {"outcome"}),
        (["aborted", "aborted"], {"twin": True, "error": "failed"}, {"outcome"}),
    ],
)
def test_how_a_unique_build_ends(script, phases, fields, broken):
    script.outcome(*phases, **fields)
    assert script.broken() == broken


@pytest.mark.parametrize("after, broken", [("kill", {"progress"}), ("wipe", set())])
@pytest.mark.parametrize("phase, percent", [("merge", 61), ("scan", 70)])
def test_progress_that_falls(script, after, broken, phase, percent):
    for age in (1.9, 0.1, 1.9, 0.1):
        script.job("merge", 70, age)
    script.add("boot", host=MEMBER, after=after)
    script.job(phase, percent)
    assert script.broken() == broken


@pytest.mark.parametrize("redone, broken", [(30, set()), (31, {"progress"})])
def test_a_scan_that_starts_over_while_its_figures_stand_still(script, redone, broken):
    for done, age in ((10, 1.0), (20, 1.9), (30, 0.1), (40, 1.9), (50, 0.1)):
        script.job("scan", 5, age, docsDone=done)
    script.add("boot", host=MEMBER, after="kill")
    script.job("scan", 5, None, docsDone=50, docsRedone=redone, resumes=1)
    assert script.broken() == broken


@pytest.mark.parametrize("redone, broken", [(30, set()), (31, {"progress"})])
def test_a_restart_saves_nothing_of_the_run_before_it(script, redone, broken):
    for done, age in ((10, 1.0), (20, 1.9), (30, 0.1), (40, 1.9), (50, 0.1), (50, 1.9)):
        script.job("scan", 5, age, docsDone=done)
    script.job("scan", 5, 0.3, docsDone=50, docsRedone=30, resumes=1)
    script.job("scan", 5, 0.3, docsDone=50, docsRedone=30 + redone, resumes=2)
    assert script.broken() == broken


@pytest.mark.parametrize(
    "found, broken",
    [
        ({}, set()),
        ({"batch": [0, 1]}, set()),
        ({"round": [0, 1]}, {"answer"}),
        ({"rows": 1}, {"answer"}),
        ({"hit": 0}, {"leader read"}),
        ({"hit": 2}, {"answer"}),
        ({"batch": [0, 2]}, {"answer"}),
        ({"way": "blob", "blob": 0, "intact": False}, {"answer"}),
    ],
)
def test_a_large_write_that_is_torn_or_repeated_or_undoes_a_small_one(script, found, broken):
    script.count("hit", 1, n=2)
    script.count("round", 1, n=2)
    script.count("batch", 1, error="timed out", code=None)
    script.read_sheet(**{"hit": 1, "round": [1]} | found)
    assert script.broken() == broken


@pytest.mark.parametrize(
    "code, labels, broken",
    [(11602, [], set()), (10107, [], {"retry"}), (262, ["SystemOverloadedError"], {"retry"})],
)
def test_a_refusal_of_a_write_that_ran(script, code, labels, broken):
    script.count("round", 1, error="failed", code=code, errorLabels=labels)
    script.count("round", 1, n=0)
    assert script.broken() == broken


def test_a_flood_that_loses_an_insert_or_stores_a_refused_one(script):
    script.add("flood", **{"taken": 1, "overloads": 1, "lost": [1], "stored though refused": [2]})
    assert script.broken() == {"lost write", "refusal"}


def test_members_that_differ_at_one_position(script):
    for pinned, digest in ((1, "a"), (1, "a"), (2, "b")):
        script.add("hash", pinned=pinned, hashes={"c": digest})
    assert script.broken() == set()
    script.add("hash", pinned=2, hashes={"c": "a"})
    assert script.broken() == {"answer"}


def test_an_invalid_index_and_an_unexplained_error(script):
    script.add("validate", valid=False)
    script.add("read", error="internal error", code=1)
    assert script.broken() == {"index", "error"}


def test_a_run_that_was_cut_short_or_hit_nothing_does_not_pass(script):
    history = History(script.events).check()
    history.check_coverage()
    assert {rule for rule, _, _ in history.violations} == {"unfinished", "coverage"}


@pytest.mark.parametrize(
    ("builds", "redone", "passes", "broken"),
    [
        (True, 0, 2, set()),
        (False, 0, 2, {"progress"}),
        (True, 100, 2, {"progress"}),
        (True, 0, 3, {"progress"}),
    ],
)
def test_a_migration_scans_again_only_for_an_index_built_meanwhile(
    script, builds, redone, passes, broken
):
    script.add("churn", number=1, filter=["all"], fill=False, aborts=False, reads=[])["sent at"] = 0
    script.add("job", id=7, kind="to 2")
    script.add("order", name="createIndexes" if builds else "dropIndexes")
    script.job("queued", 90, docsDone=100)
    for number in range(passes):
        figures = {"docsDone": 100, "docsRedone": redone * number}
        script.job("scan", 90, **figures)
        for age in (3.0, 2.0, 1.0):
            script.job("merge", 90, age, **figures)
    assert script.broken() == broken


def test_an_index_ordered_later_does_not_excuse_a_second_scan(script):
    script.add("churn", number=1, filter=["all"], fill=False, aborts=False, reads=[])["sent at"] = 0
    script.add("job", id=7, kind="to 2")
    for age in (3.0, 2.0, 1.0):
        script.job("merge", 90, age, docsDone=100)
    script.job("scan", 90, docsDone=100)
    script.add("order", name="createIndexes")
    assert script.broken() == {"progress"}


@pytest.mark.parametrize(
    "percent, redone, broken", [(70, 100, set()), (70, 0, {"progress"}), (5, 100, {"progress"})]
)
def test_a_full_disk_excuses_only_work_that_was_given_up(script, percent, redone, broken):
    for age in (3.0, 2.0, 1.0):
        script.job("merge", 70, age, docsDone=100)
    script.add("full", host=MEMBER)
    script.job("scan", percent, docsDone=100, docsRedone=redone)
    assert script.broken() == broken
