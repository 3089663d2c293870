"""Marks the tests of the known issues. Each asserts the right behaviour."""

import pytest
from pymongo.errors import OperationFailure


def known_bug(bug, what):
    """The test must fail an assertion. Once it passes, it moves to ../e2e without this mark."""
    return pytest.mark.xfail(reason=f"{bug}: {what}", raises=AssertionError, strict=True)


def outcome(request):
    """Its result, or its error's code, so that an assertion can judge either."""
    try:
        return request()
    except OperationFailure as error:
        return f"error {error.code}"
