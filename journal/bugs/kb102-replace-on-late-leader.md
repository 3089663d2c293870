# KB102: on a late leader, `index replace` reported done and left another definition

**Found by** an independent, model-run check that followed up the others' leads.

**How it showed.** A leader was still building the last replacement. A request to go back to the earlier definition joined that build and
exited 0. A rebuild "as it is" could bring the retired definition back.

**Cause.** The command line read `listIndexes`, where a late member still shows the retired index.

**Fix.** It reads `$indexStats`, which follows the catalog. It joins only the latest job, and only if no other replacement is running. A
rebuild sends `asIs`, so the leader refuses it if the definition has changed since it was read.

**Test.** `test_tools_go_by_the_committed_definition_on_a_late_leader` in `tests/e2e/test_index_pairs.py`,
 and `test_a_rebuild_fails_if_the_index_changed_since_it_was_read`.

**Cost.** `createIndexes` has one more option. Against a leader of 0.4, the command line does without it.

This also ends KB126, found by a model-run tester of the operator's tools: `--if-different` reported done while a replacement with another
definition was running. It now fails with error 117.
