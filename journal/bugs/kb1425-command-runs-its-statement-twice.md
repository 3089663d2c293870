# KB1425: one `underway update` or `delete` ran its statement twice

A model-run tester of the operator's tools found it. The leader froze before its reply. The application saw the statement's effect and marked an invoice as paid, and the command then undid that and exited with 0.

The command sent its statement again after any lost reply, and looked only for a job that was still running. It now notes the last id before it first sends. After a failure it lists all statements, waits for open requests that may be its own, and takes a newer
run with its digest as the result. The leader's fence ensures that a request which that list lacks never runs. The cost is one such list for each command, which makes other clients' `runAsJob` requests be sent once more.
`test_a_statement_whose_reply_is_lost_runs_once` shows it.
