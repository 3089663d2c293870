"""Sets with authentication and TLS."""

import hmac
import os
import subprocess
from pathlib import Path

ROOT = {"username": "root", "password": "correct-horse"}


def key_flags(path):
    path.touch(mode=0o600)
    path.write_text(os.urandom(24).hex() + "\n")
    return ["--key-file", path]


def tls_flags(path, names="IP:127.0.0.1"):
    """A certificate that is its own authority."""
    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=test"
    extra = ["-addext", f"subjectAltName={names}", "-keyout", "-", "-out", "-"]
    path.write_bytes(
        subprocess.run(command.split() + extra, check=True, capture_output=True).stdout
    )
    return ["--tls-certificate-key-file", path, "--tls-ca-file", path]


def create_first_user(members, name=ROOT["username"], password=ROOT["password"], role="admin"):
    """With the key. This process may hold a relay, and the member then takes it for a proxy."""
    flags = members.members[0].flags
    key = Path(flags[flags.index("--key-file") + 1]).read_bytes().strip()
    with members.new_client(maxPoolSize=1) as stranger:
        hello = stranger.admin.command("hello")
        process, number = hello["topologyVersion"]["processId"], hello["connectionId"]
        text = f'key proof {{ "$oid" : "{process}" }} {number}'.encode()
        proof = hmac.new(key, text, "sha256").hexdigest()
        stranger.admin.command("createUser", name, pwd=password, roles=[role], keyProof=proof)


def make_locked_set(make_set, folder, size):
    """A set with one user, ROOT, as whom its clients log in unless told otherwise."""
    certificate = folder / "member.pem"
    flags = ["--auth", *key_flags(folder / "key"), *tls_flags(certificate)]
    members = make_set(size, flags, client_options={"tlsCAFile": str(certificate)})
    create_first_user(members)
    members.client_options |= ROOT
    return members


def root_uri(members):
    login = "{username}:{password}@".format(**ROOT)
    options = f"&authSource=admin&tls=true&tlsCAFile={members.client_options['tlsCAFile']}"
    return members.uri.replace("://", "://" + login) + options
