# KB1410: abandoned repeats of a paused job made the set refuse every write

**Found by** a model-run test of clients and connectors.

**How it showed.** A program kept sending the `updateMany` of a paused job, and gave each up. After 1,024 of them, the idle set refused all writes as overload.

**Cause.** A repeat waited for its turn with no limit, and a closed connection never ended a write.

**Fix.** That wait ends once the client has left, by the mechanism of [KB441](kb441-overtaken-statement.md#a-write-whose-client-has-left). So such repeats do not run days later either.
Repeats whose clients still wait count in the backlog as before.

**Test.** `test_a_repeat_of_a_paused_job_ends_when_its_client_leaves`.
