"""Sets with authentication and TLS."""

import os
import subprocess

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


def make_locked_set(make_set, folder, size):
    """A set with one user, ROOT, as whom its clients log in unless told otherwise."""
    certificate = folder / "member.pem"
    flags = ["--auth", *key_flags(folder / "key"), *tls_flags(certificate)]
    members = make_set(size, flags, client_options={"tlsCAFile": str(certificate)})
    with members.new_client() as stranger:
        stranger.admin.command(
            "createUser", ROOT["username"], pwd=ROOT["password"], roles=["admin"]
        )
    members.client_options |= ROOT
    return members


def root_uri(members):
    login = "{username}:{password}@".format(**ROOT)
    options = f"&authSource=admin&tls=true&tlsCAFile={members.client_options['tlsCAFile']}"
    return members.uri.replace("://", "://" + login) + options
