# KB1565: a misspelt type passed within `$jsonSchema`

A model-run tester of the fix of KB1493 found it. With `{"$numberint": "5"}` in an `enum` under `$nor`, `delete` removed the documents that were to be kept.

**Cause.** The command line's check of a filter skipped every top-level operator but the logical ones.

**Fix.** It checks the values of each `enum` of a schema, the one keyword that takes any value. Refusing every `$` name in a schema would have refused properties
with such names. In `$expr`, and where a condition stands, the set refuses the name as an unknown operator. The exit code is then 1, which the manual now says.

**Tests.** `test_malformed_or_ambiguous_json_is_a_wrong_command_line` and `test_a_schema_with_types_and_a_property_named_enum_passes` in
`tests/e2e/cli/test_cli_input.py`.
