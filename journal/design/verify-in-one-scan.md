# A check that ends

**Problem.** After a migration of 50 million documents, `underway index verify` had not ended after 560 s on idle machines, and had written no progress to its file.

**Cause.** The disks were not the limit, and neither were the cores.

- Its default limit was 200,000 documents a second, and the member counted each index entry as a document. With the ids and three indexes, 50 million documents need 1,250 s.
- It ran `validate` and `dbHash` side by side, so each member read its documents twice.
- Each ran on one thread, at the priority of requests. That is why it needed a limit.

## Options

| Option | Outcome |
|---|---|
| Only count documents against the limit | On paper: 250 s, still 100 minutes at 2 TB, and still too much for a busy member with a slow disk |
| Read the documents from column files, as a build does | Rejected. A check must not share the build's way of reading, and the hash needs whole documents |
| One pass in pieces, on background workers, with the hash in the same pass | **Chosen.** The scheduler protects requests, so it needs no limit |

The sums of hashes add up in any order, so pieces need nothing from each other. Only a duplicate of a unique key can lie across a cut, and the pieces' first and last keys are compared for that.
A collection of under 32 MiB is checked on the calling thread, since on full cores workers could wait longer than the check takes.

A member of 0.6.1 refuses the new field `md5`. It is then asked in the old way, under the old limit.

## Measured

One million invoices in format 2 with one index, in 722 MiB of tables that were dropped from the kernel's cache before each run. One member had 4 cores of a busy machine.

| | Runs | Seconds | MiB read | Core-seconds |
|---|--:|--:|--:|--:|
| 0.6.1 | 1 | 15.0 | 1,418 | 5.5 |
| 0.6.1 with `--docs-per-second 0` | 1 | 4.2 | 1,418 | 4.4 |
| Now | 3 | 1.4 to 1.5 | 730 | 3.0 |

It was not run at full size, nor under traffic. At 3 µs a document, 2 TB need about one core-hour, or one read of the store if that takes longer. It holds one snapshot throughout, and does not resume after a crash.
