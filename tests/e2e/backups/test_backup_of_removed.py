"""A member that was removed from its set can still be backed up."""

from harness import underway, wait_until


def test_backup_from_a_removed_member(make_set, tmp_path):
    members = make_set(3)
    members.client.shop.notes.insert_one({})
    members.wait_until_caught_up()
    member = members.followers()[0]
    underway("member", "remove", member.address, "--uri", members.uri)
    wait_until(lambda: "setName" not in member.client.admin.command("hello"), "it to hear of that")
    backup = ["backup", tmp_path / "saved", "--from", member.address, "--uri", members.uri]
    # It refuses for the moment in which it still remembers its leader.

    def saved():
        result = underway(*backup, check=False)
        assert "its set is" not in result.stderr
        return result.returncode == 0

    wait_until(saved, "the backup")  # It refuses while it still remembers its leader.
