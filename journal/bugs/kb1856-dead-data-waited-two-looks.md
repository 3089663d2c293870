# KB1856: old versions could stay for 30 s on a small disk

**Found by** `test_old_versions_are_freed_beside_a_migration[600-20]`, in a run of CI under ASan.

**How it showed.** The space was not freed within 20 s, in 6 of 10 further runs side by side.

**Cause.** A member with room looked for dead data every 15 s. The runs' times fell into two groups, one look apart, so freeing it can take two looks. Why the first does not always suffice was not traced.

**Fix.** It looks every 5 s. All of 10 such runs then passed, and the test is unchanged.

**Cost.** An idle member looks three times as often. That was not timed.
