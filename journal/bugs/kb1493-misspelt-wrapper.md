# KB1493: a misspelt wrapper was taken for a document

A model-run tester of the fix of KB1366 found it. `delete '{"vat": {"$ne": {"$numberdecimal": "0.16"}}}'` deleted every document, and `$set` stored the wrapper.

**Cause.** Extended JSON makes an unknown wrapper a document. The set refuses an unknown operator, but takes any name within a value.

**Fix.** `cli/json_argument.cc` walks a filter or an update, and refuses a `$` name wherever a value stands, but for those of a DBRef. Matching names without regard
to case would have missed `$objectId` and `$decimal`. A list of all operators would have to follow the set's.

**Test.** `test_malformed_or_ambiguous_json_is_a_wrong_command_line` in `tests/e2e/cli/test_cli_input.py`.

**Cost.** A value that really has such a name needs `$literal`.
