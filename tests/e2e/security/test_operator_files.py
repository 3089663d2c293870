"""Keys, passwords and certificates, as operators save and replace them."""

import signal
import ssl
from codecs import BOM_UTF8

import pytest
from archive_tools import Archive
from harness import underway, wait_until
from locked_set import create_first_user, key_flags, tls_flags


def test_keys_and_passwords_work_however_an_editor_saved_them(make_set, tmp_path):
    members = make_set(3, start=False)
    key = b"0123456789abcdef" * 2
    saved = [key, BOM_UTF8 + key + b"\r\n", key[:9] + b"\r\n" + key[9:] + b" \n\n"]
    for member, text in zip(members.members, saved, strict=True):
        member.flags = ["--auth", *key_flags(tmp_path / f"key{member.index}")]
        member.flags[-1].write_bytes(text)
    create_first_user(members.start(), "ops", "a b", "root")

    def status(text):
        (tmp_path / "password").write_bytes(text)
        uri = members.uri.replace("://", "://ops@")
        flags = ["--uri", uri, "--password-file", tmp_path / "password"]
        return underway("jobs", "list", *flags, check=False)

    for text in (b"a b", BOM_UTF8 + b"a b\r\n", b"a b\rnote\r"):
        assert status(text).returncode == 0
    assert "UTF-16" in status("a b\r\n".encode("utf-16")).stderr


def test_sighup_reloads_certificates_and_keeps_them_if_the_new_are_wrong(make_set, tmp_path):
    path = tmp_path / "member.pem"
    members = make_set(2, tls_flags(path), start=False, client_options={"tlsCAFile": str(path)})
    first, second = members.members
    http = members.reserve_port()
    first.flags += ["--http", f"127.0.0.1:{http}"]
    members.start()

    def reload(text, outcome):
        path.write_bytes(text)
        first.process.send_signal(signal.SIGHUP)
        wait_until(lambda: outcome in first.log(), outcome)
        return {ssl.get_server_certificate(("127.0.0.1", port)) for port in (first.port, http)}

    old = path.read_text()
    (served,) = reload(b"half a file", "stay as they were")
    assert served in old
    tls_flags(path)
    new = path.read_text()
    (served,) = reload(BOM_UTF8 + new.replace("\n", "\r\n").encode(), "reloaded")
    assert served in new

    # The other member now trusts, and is trusted by, the new authority alone.
    path.write_text(new)
    second.stop()
    second.start()
    members.new_client(w=2).shop.c.insert_one({})


@pytest.mark.parametrize("fault", ["another name", "another authority"])
def test_a_reload_keeps_the_certificate_if_peers_would_refuse_the_new(make_set, tmp_path, fault):
    own, authority = tmp_path / "member.pem", tmp_path / "ca.pem"
    tls_flags(own)
    old = own.read_text()
    authority.write_text(old)
    flags = ["--tls-certificate-key-file", own, "--tls-ca-file", authority]
    (member,) = make_set(1, flags, client_options={"tlsCAFile": str(authority)}).members
    if fault == "another name":
        tls_flags(own, "DNS:other.example")
        authority.write_text(own.read_text())
    else:
        tls_flags(own)
    member.process.send_signal(signal.SIGHUP)
    wait_until(lambda: "stay as they were" in member.log() or "reloaded" in member.log())
    assert ssl.get_server_certificate(("127.0.0.1", member.port)) in old


def test_reloads_are_checked_once_one_has_mended_a_wrong_first_certificate(make_set, tmp_path):
    path = tmp_path / "member.pem"
    (member,) = make_set(1, tls_flags(path, "DNS:other.example"), start=False).members
    member.start()
    wait_until(lambda: "serves set" in member.log())
    tls_flags(path)
    mended = path.read_text()
    member.process.send_signal(signal.SIGHUP)
    wait_until(lambda: "reloaded" in member.log())
    tls_flags(path, "DNS:other.example")
    member.process.send_signal(signal.SIGHUP)
    wait_until(lambda: "stay as they were" in member.log() or member.log().count("reloaded") == 2)
    assert ssl.get_server_certificate(("127.0.0.1", member.port)) in mended


def test_a_reload_keeps_a_certificate_that_became_good_after_it_was_loaded(make_set, tmp_path):
    own, authority = tmp_path / "member.pem", tmp_path / "ca.pem"
    flags = tls_flags(own)[:2] + tls_flags(authority)[2:]
    (member,) = make_set(1, flags, start=False).members
    member.start()
    wait_until(lambda: "serves set" in member.log())
    good = own.read_text()
    authority.write_text(good)
    tls_flags(own, "DNS:other.example")
    member.process.send_signal(signal.SIGHUP)
    wait_until(lambda: "stay as they were" in member.log() or "reloaded" in member.log())
    assert ssl.get_server_certificate(("127.0.0.1", member.port)) in good


def test_the_key_is_changed_with_every_member_in_touch_throughout(make_set, tmp_path):
    old, new = (key_flags(tmp_path / name)[1] for name in ("old", "new"))
    members = make_set(3, ["--key-file", old]).start()
    invoices = members.new_client(w=3).shop.invoices
    for keys in ([old, new], [new, old], [new]):
        for member in members.members:
            member.stop()
            pairs = zip(("--key-file", "--second-key-file"), keys, strict=False)
            member.flags = [str(word) for pair in pairs for word in pair]
            members.start()
            invoices.insert_one({})
    assert invoices.count_documents({}) == 9
    assert not any("different key" in member.log() for member in members.members)

    member.stop()
    member.flags = ["--key-file", old]
    member.start()
    wait_until(lambda: "different key" in member.log(), "the old key to be refused")


@pytest.mark.parametrize("reloads", [False, True])
def test_an_archiver_follows_a_change_of_authority(make_set, tmp_path, reloads):
    path = tmp_path / "member.pem"
    members = make_set(1, tls_flags(path), client_options={"tlsCAFile": str(path)})
    with Archive(tmp_path / "archive", f"{members.uri}&tls=true&tlsCAFile={path}") as archive:
        members.members[0].stop()
        tls_flags(path)
        if reloads:
            archive.process.send_signal(signal.SIGHUP)
            wait_until(lambda: "reloaded" in archive.log(), "the reload")
        members.members[0].start(wait=False)
        archive.reach()
