# KB1610: 1,000 window outputs took three to four times a request's memory

**Found by** a model-run tester of this release's fixes.

**How it showed.** Over a field of 500 KB, the member peaked at 1,620 MiB before error 146.

**Cause.** Each output kept a scratch row, and each queue an emptied buffer. Neither was charged.

**Fix.** The outputs share one scratch row, and a queue frees an emptied buffer of over 4 KiB.

**Test.** `test_the_rows_of_many_windows_stay_within_a_requests_memory`.
