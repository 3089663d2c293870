"""The checker of restores can fail."""

import pytest
from test_check import FIRM, Script, invoice


@pytest.mark.parametrize(
    ("stamps", "start", "end", "broken"),
    [
        ((2, 1), 3.7, 3.7, set()),
        ((2, 1), 4.2, 4.2, set()),
        ((2, 2), 4.2, 4.2, set()),
        ((1, 1), 3.7, 3.7, {"restore"}),
        ((2, 2), 3.7, 3.7, {"restore"}),
        ((2, 9), 3.7, 3.7, {"answer"}),
        ((1, 2), 3.2, 4.2, {"one snapshot"}),
    ],
)
def test_a_restore_has_the_writes_before_its_time_and_no_later_one(stamps, start, end, broken):
    script = Script()
    script.update(0, stamp=2)  # From 3 to 3.5.
    script.update(1, stamp=2)  # From 4 to 4.5.
    answer = [invoice(*each) for each in enumerate(stamps)]
    read = {"collection": "c", "filter": FIRM, "form": "find", "at": "noon"}
    script.add("restored", answer=answer, start=start, end=end, **read)
    assert script.broken() == broken
