# Replacing an index

Creating a successor and dropping the old index left followers scanning: a build commits at a majority, and the drop reached a slower
member before its own copy was ready.

## Where the old definition lives

| Option | Verdict |
|---|---|
| The command waits for every member, and then drops | Not built. One member that is down blocks it, and the name cannot carry over |
| Each member keeps the old definition in its own layout | Not built. The leader would not know of it, so log entries would lack the old fields that apply needs, and could hold a document that it cannot index |
| The catalog keeps it as *retired* until every voter reports the successor ready (`ac1b7d8`) | Chosen |

Retired indexes are a list of their own. Everything that plans builds or judges a leader's fitness walks the ordinary list, and so needed
no change. Retiring clears `unique`, since the planner and `validate` both trust that flag. Each member frees its copy in the step that
completes the successor, so a member that is down for long costs the others only the leader's check of each document against the old key.

The simulator replaces indexes too. It checks that a name passes straight to a committed successor, that the old index is forgotten
only once the voters have had the new one, that answers from a retired copy are exact, and that none stays retired in a healed set.

## Making an index unique

The search for duplicates runs outside the log, so `prepareUnique` could be turned off and on again while it runs. Each period of
preparation gets a number, and the change that sets `unique` carries it. The search is not a job: it does not resume after a failover,
and the command is simply sent again.

## A larger commit quorum

It is a wait on the members' reports, which now list the builds that are not ready there. The existing flag for "has every committed
index" would have made each caller wait for builds on all other collections too.

## Expiry

A TTL delete is an ordinary delete by `_id` that repeats the date condition, so the sequencer's recheck protects a renewed document with no
new mechanism. That left one race: a batch chosen under a period that `collMod` has since lengthened. The request therefore names the
definition that it was chosen under, and fails if that has changed (`71ce197`).

On three members of a busy shared machine, in one run, a backlog of 200,000 documents went in 7.4 s, and eight single documents went
1.0 to 1.1 s after their time. One batch of 500 is in flight at a time. Its effect on foreground latency has not been measured.

## Tried from outside

On `445fefd`, five members took writes while one index was replaced six times: with a new key, as it was, with a unique key that had duplicates, twice with a member down, and with the leader killed.
A client meanwhile asked each member for its plan and its answer, 7,176 times in all. Every plan used an index, every answer was right, and `index verify` passed.
A fleet of three sets reported one set that was down and one with duplicates, and finished when run again. Seventeen steps around `prepareUnique` and `unique` gave MongoDB's codes and lists of duplicates.
