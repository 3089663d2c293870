# KB1912: the old set answered for a firm that had moved

**Found by** a model-run review of a fleet's daily work.

**How it showed.** After a move, a firm's total was 1,500. The old leader said 1,000, and 0 after `mirror remove`, without an error.

**Cause.** A move's block refused only writes.

**Fix.** The block is now [a departure](../design/departed-firms.md), which refuses requests that name the firm, and hides its documents from all other reads.

**Tests.** `test_departed_firms.py` compares every kind of reader with a set that never had the firm, at each step of a move and of its way back.
