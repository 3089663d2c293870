# KB241: a failed `member add` left a joiner that failed later changes

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** After `member add` of a mistyped address had failed or been interrupted, every later `member add` and `member remove` of another
member exited 1 after 30 s. Once the set had four voters, a power cut left it waiting for the address that never ran.

**Cause.** The address stayed in the configuration. The tool sends the whole list back, so each later request waited for it too.

**Fix.** When a change runs out of time for a joiner that does not answer, the leader takes that joiner out again. If it was left from an earlier
request, the tool then repeats its own.

**Not a bug.** Removing the mistyped address itself worked before, in sets of 2, 3 and 4, at once and after 1 s and 33 s.

**Test.** `test_a_joiner_that_never_answers_is_taken_out_and_fails_no_other_change` failed without the fix.

**Cost.** A new member that is down when its 30 s run out must be added again. A change behind such a joiner still waits those 30 s.
