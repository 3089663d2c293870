# KB1337: a restored set kept an unfinished `$out`

**Found by** an independent, model-run check of 0.6.0, with a backup that was taken during a `$out` in the set's first term.

**Cause.** A leader spared the results of its own term, and a restored set counts its terms from 1 again.

**Fix.** The result's [mark](kb1196-users-collection-taken-for-an-output.md) is a random number for the leader's process and term, and a leader spares only its own.

**Test.** `test_a_restored_set_drops_an_unfinished_output`.
