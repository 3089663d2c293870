"""Values as scripts give them, such as `--flag=$VARIABLE`."""

import pytest
from harness import Ports, underway


@pytest.fixture
def nowhere():
    ports = Ports()
    yield f"127.0.0.1:{ports.first}"
    ports.release()


def force(address, *flags):
    uri = f"mongodb://{address}/?serverSelectionTimeoutMS=200"
    return underway("member", "force", address, "--uri", uri, *flags, check=False)


@pytest.mark.parametrize("value", ["false", "0", "no", "", "perhaps"])
def test_forcing_needs_real_consent(nowhere, value):
    result = force(nowhere, f"--accept-data-loss={value}")
    assert result.returncode == 2
    assert "--accept-data-loss" in result.stderr


def test_an_empty_value_does_not_turn_a_flag_on(nowhere):
    result = force(nowhere, "--accept-data-loss", "--json=")
    assert (result.returncode, result.stdout) == (2, "")


def test_a_failure_is_json_only_if_that_is_asked_for(nowhere):
    result = force(nowhere, "--accept-data-loss=true", "--json=false")
    assert (result.returncode, result.stdout) == (1, "")


@pytest.mark.parametrize(
    "words", [("create", "a.b", "saved", "--partial", ""), ("replace", "a.b", "n", "", "--unique")]
)
def test_an_empty_argument_does_not_pass_for_a_missing_one(nowhere, words):
    uri = f"mongodb://{nowhere}/?serverSelectionTimeoutMS=200"
    result = underway("index", *words, "--uri", uri, check=False)
    assert result.returncode == 2 and "empty" in result.stderr


def test_a_number_with_a_leading_zero_is_decimal(make_set):
    members = make_set(1)
    members.client.a.b.insert_one({})
    underway("index", "create", "a.b", "t", "--expire-after-seconds", "03600", "--uri", members.uri)
    assert members.client.a.b.index_information()["t_1"]["expireAfterSeconds"] == 3600
