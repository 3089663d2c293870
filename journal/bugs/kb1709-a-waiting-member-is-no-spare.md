# KB1709: while apply waits for a turn, the set has no spare member

It was never released. A model-run test of the fix for [KB826](kb826-writes-fill-a-turn.md), which caused it, found it.

**How it shows.** A collection of 360 MiB migrated in place with 370 MiB free, while another was rewritten at 14 MB a second. The member stopped applying, and then acknowledging.
After 40 s another member was killed, and no write was taken for 12 to 13 s. Before that fix the gap was 0.1 s. It should grow with the backlog.

**Cause.** Apply leaves the free space to the turn, and a member takes only so many entries that it has not applied. After the fault it must fetch and apply its backlog before anything commits.

**Fix.** KB826's fix was undone, so that bug is open again. These were weighed, and not tried:

| Option | Why not |
|---|---|
| Go on logging while apply waits | The log would take the room that the wait keeps |
| End the wait after some seconds | A large turn takes hours, so this undoes the fix |
| Wait only if the turn's buffer is large | It would mend the case above, but none in which the migrating collection is written. The plan is also half a second old, which fast writes outrun. It is the best lead |

**Test.** `tests/e2e/migrations/test_full_turn.py` asks for the member's acknowledgements, and kills no member.
