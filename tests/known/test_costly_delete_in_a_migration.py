"""Release 0.6.0 has stored a document whose index key is too costly to make."""

import pytest
from known_bugs import known_bug
from limits.test_costly_entries import MARKS
from limits.test_old_costly_entries import start_old, starts_over


@pytest.fixture
def started_over(make_set, release_0_6_0):
    """With a Japanese voicing mark, only ICU can make the key."""
    return starts_over(start_old(make_set, release_0_6_0), {0: MARKS[:6000] + "\u3099"})


@known_bug("KB1663", "the next copy is given up, since the document's entries are not made")
def test_deleting_it_keeps_the_work_of_a_migration(started_over):
    assert not started_over
