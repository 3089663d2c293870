# KB129: the command line acted on another set

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** A dead member's address was reused by the leader of another set. `backup` saved that set, `index create` built there, and
`status` passed.

**Cause.** The client checked a set's name only if the URI gave one, and took the leader with the greatest election among all listed
addresses.

**Fix.** The set is that of the URI's own hosts, which get a second to answer. If their names differ the command fails. Sets of one name are
told apart by `setHash` in `hello`, for which most of the URI's hosts decide. It is a hash because the set's id makes the decoys of unknown
users. A first version marked hosts as outsiders before they had answered, and so still followed whichever came first.

**Test.** `test_no_command_lands_on_another_set_at_a_members_address`.

**Cost.** A command starts up to a second later while one of the URI's hosts is silent. A member of release 0.4 or older sends no hash, so
its namesakes cannot be told apart.
