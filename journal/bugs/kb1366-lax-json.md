# KB1366: the command line took malformed JSON for other values

**Found by** an independent, model-run check of 0.6.0.

**How it showed.** `underway update` stored NaN for `{"$numberDecimal": "0,19"}`. `underway delete` took `[]` for `{}`, and 18446744073709551617 for 1.
Each exited with 0. Valid input, such as `{"$type": 2}`, was refused.

**Cause.** `bson::FromJson` trusted libbson's reader, which reports none of these.

**Fix.** nlohmann's parser reads the plain JSON, and `bson/json_reader.cc` turns each wrapper into its value or refuses it. `cli/json_argument.cc`
also refuses an array in place of an object, and a repeated name. The exit code is 2, with a JSON result under `--json`.
[The design note](../design/strict-json.md) has the other options.

**Tests.** `tests/unit/bson/json_test.cc` and `tests/e2e/cli/test_cli_input.py`.

**Cost.** The build needs `nlohmann-json3-dev`. A filter that names a field twice must now use `$and`.
