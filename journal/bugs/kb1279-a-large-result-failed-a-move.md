# KB1279: a result of nearly 16 MiB failed a firm's `finish`

An independent, model-run check of 0.6.0 found it. The reply that carried it was past the limit of a document.

**Cause.** The export added a whole record after up to 256 KiB of others.

**Fix.** A record that does not fit begins the next reply.

**Test.** `test_the_largest_result_moves_beside_others` in `tests/e2e/mirrors/test_write_results.py`.
