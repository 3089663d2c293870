# KB1494: the command line refused `$elemMatch` with a lone `$regex`

A model-run tester of the fix of KB1366 found it. A driver can send it.

**Cause.** The reader made every lone `$regex` a value, and `$elemMatch` takes only a document.

**Fix.** Under `$elemMatch` it stays the operator.

**Test.** `test_conditions_on_elements_and_references_pass` in `tests/e2e/cli/test_cli_input.py`.
