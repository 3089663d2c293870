# KB131: `member add` of another set's leader sent running drivers' writes to that set

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** Two sets shared a name. The other's leader never joined, but drivers took it for a newer primary, and 100 of 100 inserts
were acknowledged there.

**Cause.** `hello` listed every member of the configuration, joiners that had never answered included.

**Fix.** It lists a joiner only while that is heard from as a member of this set.

**Test.** `test_a_removal_ends_an_unfinished_addition_and_never_stops_the_set`.

**Cost.** None.
