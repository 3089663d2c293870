"""An open bug of a step-down."""

from harness import wait_until
from known_bugs import known_bug
from raw_wire import Raw
from transaction_tools import RawTransaction


@known_bug("KB360", "a write that lost its number at an announced handover is not resent")
def test_a_write_that_waited_for_a_connection_through_the_notice_is_resent(make_set):
    members = make_set(3)
    leader = members.leader()
    write = {"insert": "notes", "documents": [{}], "lsid": RawTransaction().fields["lsid"]}
    hello = {"hello": 1, "client": {"driver": {"name": "PyMongo"}}, "compression": []}
    with Raw(leader) as pooled:
        pooled.command(hello, "admin")
        members.client.admin.command("replSetStepDown", 10)
        reply = wait_until(lambda: (got := pooled.command(write)).get("code") == 10107 and got)
    assert "RetryableError" in reply.get("errorLabels", []), reply
