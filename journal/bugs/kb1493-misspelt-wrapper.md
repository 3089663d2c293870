# KB1493 (rank 3, 0.6.0 too): a misspelt wrapper is still taken in silence

This bug is open. What follows is the account of the model-run tester that found it, whose script is not in the project. The cause comes from reading.

`misspelt_wrapper.py` (2 of 2; `--control` passes). `delete '{"vat":{"$ne":{"$numberdecimal":"0.16"}}}'` deletes 100 of 100 with exit 0, and `$set` stores the wrapper as a document.
Arguable: Extended JSON makes it a document, but the harm is that of KB1366. Idea: refuse unknown `$` names in literals.
