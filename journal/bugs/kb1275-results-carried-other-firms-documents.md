# KB1275: a firm's move carried other firms' documents in stored results

An independent, model-run check of 0.6.0 found it. The target's administrator read another firm's salary with `exportWriteResults`.

**Cause.** The result of a `findAndModify` holds its document, and the export knew no scope.

**Fix.** A document leaves only if it names the firm, or if it names none and its `_id` is in the data that moves. Any other result leaves as error 217, so its
retry fails and does not run again. A later move that covers it replaces that error.

From set version 8 on, a result with a document also names its collection, which costs that name's bytes in each such record. Until then, and for the hour that older results live, a document still leaves if it is the
same firm's in another database, or if it is not told apart by a firm and shares its `_id` with one that moves.

**Test.** `test_no_document_of_others_moves_in_a_result` and `test_a_result_of_another_database_with_an_equal_id_stays_behind` in `tests/e2e/mirrors/test_write_results.py`.
