# Statements past the atomic size

## The problem

Release 0.3.1 ran such a statement from the leader's memory: a list of `_id`s picked at one snapshot. A kill or a step-down during an
`update_many` of 400,000 invoices left it half applied, with no count, and sending it again applied part twice.

## Options

| Option | Why or why not |
|---|---|
| Stage it unseen, commit it with one entry | Best for readers. But the layer that hides pieces is in memory, every staged document must be withdrawn if another writer touches it, and for a billion documents that set is unbounded. Not built |
| A job in the catalog, with a new kind of entry for progress | Needs a new entry version, a gate during upgrades, and a catalog change for every 64 KiB written. Not built |
| Progress in a session record, in the same entry as the documents | Built. Apply, copies, backups, conflict checks and expiry already exist for those records, and 0.3.1 followers store them unread |

## Decisions

- **Order of `_id`, through the planner.** A cursor over `_id` would need no sort, but a statement that matches 300,000 of two billion
  documents through an index would then read them all. The planner sorts the `_id`s, on disk if need be.
- **The resumed filter has an `$expr` bound in front.** `{_id: {$gt: x}}` compares only within one type. Skipping in the job instead would run
  the user's filter on documents that the statement has already changed, where it can fail (`$divide` by a field that it set to 0), so a
  failover would have ended the statement half done. The price: a resumed scan with no index starts at the first document again.
- **The greatest `_id` at the start is logged.** A new leader picks at a new snapshot, and would otherwise delete invoices written after the
  client saw its error.
- **A repeat waits for the first.** A client that retries `delete_many({})` and then loads new data could lose it to the first attempt, still
  running. Joining the repeat to the first was rejected: a deliberate second `$inc` would be lost.
- **A new leader drops the hint and the deadline.** Either could end the statement because of the failover rather than by itself.
- **`killOp` and `maxTimeMS` wait for the job's last entry**, so that the reply has the true count. Other writes reply at once.

The order and its bounds are a pure class, `effect::IdWalk`, which the simulator runs under all its faults.
