# Hot documents in transactions

## The problem

The goal for `transaction_bench` is three times 0.5.2's rate, and it is **missed**. A tenth of its transactions take one firm's counter. Each holds that for three round trips to its client and
one commit, about 1.4 ms in all, so [no saving of processor time helps](cheaper-requests.md#transactions).

## Options

None was built, and the gains are estimates.

| Option | Gain | Why not |
|---|---|---|
| Pass the lock on when the commit is logged, and let the next transaction commit only after it | 2 to 3 times | Its `findAndModify` would return the counter of a transaction that a partition may yet undo |
| The same, but hold that reply until the earlier commit is known | A tenth | The reply is what the next holder waits for |
| The same, and answer at once where a reply holds only counts that are true either way | 2 to 3 times for `updateOne`, none for `findAndModify` | It does not serve a client that needs the number, and each such statement must be evaluated twice |

## The decision

The first option keeps every *committed* transaction right. But a client would have seen, in a transaction that then aborts, a write that never happened. The promises say that every answer is of committed
data, and that a fault may cost time but never a right answer. So the lock is held until the commit is applied.
