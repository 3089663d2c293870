"""Starts, reloads and stops a member by the lines of an installed unit and its example settings.

installed_unit.py ROOT PREFIX, where ROOT stands for / and PREFIX is where the files lie within it.
It also runs the units of a roll-out and of an archiver against that member.
Only addresses and the places of files are replaced.
"""

import re
import ssl
import subprocess
import sys
import tempfile
from pathlib import Path

from harness import ReplicaSet, wait_until
from locked_set import key_flags, tls_flags


def settings(text):
    return dict(re.findall(r"^(\w+)=(.*)$", text, re.MULTILINE))


def expand(line, variables):
    """As systemd does: ${NAME} is one word, and $NAME as many as it holds."""
    words = []
    for word in line.split():
        if re.fullmatch(r"\$\w+", word):
            words += variables[word[1:]].split()
        else:
            words.append(re.sub(r"\$\{(\w+)\}", lambda name: variables[name[1]], word))
    return words


def check(root, prefix, members):
    (member,) = members.members
    etc = members.root

    def read(name):
        text = Path(root + prefix, name).read_text().replace("/etc/underway", str(etc))
        return settings(text.replace("/var/lib/underway", str(member.dir)))

    unit = read("lib/systemd/system/underway.service")
    variables = read("share/doc/underway/examples/underway.conf")
    variables |= {"LISTEN": member.address, "MEMBERS": member.address}
    variables["FLAGS"] = variables["FLAGS"].replace(":9217", f":{members.reserve_port()}")

    key_flags(etc / "key")
    for name in ("member", "next"):
        tls_flags(etc / f"{name}.pem")
    first, second = ((etc / f"{name}.pem").read_text() for name in ("member", "next"))
    (etc / "ca.pem").write_text(first + second)
    members.client_options["tlsCAFile"] = str(etc / "ca.pem")

    def serves(certificate):
        return ssl.get_server_certificate(("127.0.0.1", member.port)) in certificate

    program, *arguments = expand(unit["ExecStart"], variables)
    member.command_line = lambda: [
        "env",
        "--ignore-environment",
        "--chdir=/",
        root + program,
        *arguments,
    ]
    members.start()
    assert member.hello()["setName"] == variables["SET"] and serves(first)
    member.client.admin.command("createUser", "root", pwd="secret", roles=["admin"])

    (etc / "member.pem").write_text(second)
    subprocess.run(expand(unit["ExecReload"], {"MAINPID": str(member.process.pid)}), check=True)
    wait_until(lambda: serves(second), "the new certificate")
    member.new_client(username="root", password="secret").shop.invoices.insert_one({})

    def command(name, settings_name, **values):
        words = expand(
            read(f"lib/systemd/system/{name}.service")["ExecStart"],
            read(f"share/doc/underway/examples/{settings_name}") | values,
        )
        return [root + words[0], *(word.replace("%i", "eu1") for word in words[1:])]

    uri = f"mongodb://root@{member.address}/?tls=true&tlsCAFile={etc}/ca.pem"
    for name in ("ops", "archiver"):
        (etc / f"{name}.password").write_text("secret")
    (etc / "sets.txt").write_text(uri)
    (etc / "schema.json").write_text('{"collections": {"shop.new": {}}}')
    subprocess.run(command("underway-rollout", "rollout.conf"), check=True)
    client = member.new_client(username="root", password="secret")
    assert "new" in client.shop.list_collection_names()
    Path(f"{member.dir}-archives").mkdir()  # As StateDirectory does.
    with subprocess.Popen(command("underway-archive@", "archive.conf", URI=uri)) as archiver:
        try:
            wait_until(lambda: "archiveAgeSeconds" in client.admin.command("listJobs"), "a base")
        finally:
            archiver.terminate()
    assert archiver.returncode == 0
    member.stop()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        replica_set = ReplicaSet(folder, size=1)
        try:
            check(*sys.argv[1:], replica_set)
        finally:
            replica_set.close()
