# KB1591: a discard built a TTL index in the target

A model-run test of the fixes for 0.6.1 found it, and no release has it. **How it showed.** Another collection had taken the original's name. `abort --discard` built its TTL index on the copy, where another firm's documents expired.

**Cause.** To make a discarded move's indexes unique, the fix of KB1535 matched all indexes, and found the original by name.

**Fix.** A discard only makes existing indexes unique, and only by the very collection that it copied. It names the others.

**Test.** `test_a_discard_adds_no_expiry`.
