"""`--key-file` works on a member of a release before 0.5, which knows no proof of the key."""

from harness import underway
from locked_set import key_flags
from relay import relay, reply_to

REFUSAL = {"ok": 0.0, "code": 40415, "errmsg": "BSON field 'keyProof' is an unknown field"}


def test_a_backup_with_the_key(make_set, tmp_path):
    refused = []

    def as_release_041(request, forward):
        if b"keyProof\0" not in request:
            return forward(request)
        refused.append(request)
        return reply_to(request, REFUSAL)

    with relay(make_set(1).leader(), as_release_041) as address:
        uri = f"mongodb://{address}/?directConnection=true"
        key = key_flags(tmp_path / "key")
        underway("backup", tmp_path / "backup", "--from", address, "--uri", uri, *key)
    assert refused
    underway("restore", tmp_path / "backup", "--dir", tmp_path / "restored")
