# KB212: `--partial '{"due": {"$type": "date"}}'` was refused as bad JSON

**Found by** a new generator of the property tests, which writes its filters as JSON.

**How it showed.** `index create` failed for `date`, `double`, `decimal`, `bool`, `binData` and `array`, and worked for `string`.

**Cause.** libbson takes `$type` for the legacy form of binary data if the name begins with a hexadecimal digit.

**Fix.** The operator has another name while libbson parses.

**Test.** `test_a_partial_filter_may_name_any_type`.

**Cost.** None.
