"""Checks that a command fails in a given way."""

import contextlib

import pytest
from pymongo.errors import OperationFailure


@contextlib.contextmanager
def refused(code=None, naming=""):
    """The block must fail with `code`, and with a message that contains `naming`."""
    with pytest.raises(OperationFailure) as caught:
        yield caught
    assert code in (None, caught.value.code), caught.value.details
    assert naming in caught.value.details["errmsg"]
