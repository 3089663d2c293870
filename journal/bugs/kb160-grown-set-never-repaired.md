# KB160: a damaged member whose `--members` named only itself restarted for ever

**Found by** an independent, model-run check of the fix for KB37, which had caused it.

**How it showed.** A set of one had grown, and its first member was started with its old command line. On meeting damage it restarted every two seconds.

**Cause.** The running member went by the set's configuration, and left a note to set the store aside. The next start went by `--members`, took itself
for the only copy, and removed the note.

**Fix.** The start goes by the log's configuration too, and by `--members` only if there is none.

**Test.** `test_a_member_of_three_is_repaired_though_its_flag_names_only_itself`.

**Cost.** None.
