# A bad name exited with 1, and a `collMod` was acknowledged and not stored

An independent, model-run check of 0.6.0 listed both.

**Cause.** A collection's name was checked like a failure of the set, and only some wrong command lines printed JSON. In a mixed set, `collMod` shared the rule by which
`create` ignores the `validationLevel` of a dump.

**Fix.** A name that no collection can have exits with 2, and `main` prints the JSON for every such exit. That `collMod` is refused until every member is upgraded.

**Tests.** `test_a_bad_name_or_a_missing_argument_is_a_wrong_command_line` in `tests/e2e/cli/test_cli_input.py`, and `test_what_an_older_member_could_not_apply_waits_for_its_upgrade`.
