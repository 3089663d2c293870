# KB1376: `fleet index replace` advised a second run that rebuilt every set

An independent, model-run check of 0.6.0 found it. At full size that is hours for each finished set.

**Cause.** The command keeps no state, and a rebuilt index looks like the old one.

**Fix.** The advice names the finished sets in `--skip`. Skipping indexes that were built since some time would rest on the operator's clock, and on records of jobs that a
set forgets. The same line without `--skip` is a new request, and rebuilds.

**Test.** `test_a_fleet_continues_a_replacement_as_it_advises` in `tests/e2e/cli/test_commands_beside_others.py`.
