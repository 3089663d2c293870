# KB1566: a command aborted if standard error could not be written

A model-run tester found it. With standard error on a full disk, `underway backup` ended with SIGABRT and took no backup.

**Cause.** `fmt::print` throws if a write fails. It did so for the first line of progress, and again in the handler of `main`.

**Fix.** Progress, a mirror's plan and the last error go through `std::cerr`, which does not throw. The command does its work, and its exit code tells the outcome.
Failing with exit code 1 lost: a full log disk would then stop every backup.

**Test.** `test_a_full_standard_error_changes_no_outcome` in `tests/e2e/cli/test_cli_input.py`.
