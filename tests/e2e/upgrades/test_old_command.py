"""An operator's machine still has the command of an older release."""

import subprocess

from harness import TIMEOUT, underway


def test_the_old_command_resets_no_placement(make_set, older):
    members = make_set(3)
    admin = members.client.admin
    tagged, leaving = members.followers()
    config = admin.command("replSetGetConfig")["config"]
    [entry] = (each for each in config["members"] if each["host"] == tagged.address)
    entry["tags"] = {"use": "reports"}
    admin.command("replSetReconfig", config | {"version": config["version"] + 1})

    words = ["member", "remove", leaving.address, "--uri", members.uri]
    result = subprocess.run([older, *words], capture_output=True, text=True, timeout=TIMEOUT)
    assert entry in admin.command("replSetGetConfig")["config"]["members"]
    assert result.returncode == 1 and "upgrade it" in result.stderr
    underway(*words)
