# KB108: JSON on the command line lost what followed its first document

**Found by** an independent, model-run check of earlier suspicions.

**How it showed.** `--partial '{"a":1} {"b":2}'` built an index with the filter `{a: 1}`.

**Cause.** The library's call reads one document.

**Fix.** The reader is asked for a second, and must be at its end.

**Test.** `test_json_must_be_one_document`.

**Cost.** None.
