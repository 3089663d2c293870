# KB1220: a failed writeback of a table was forgotten

An independent, model-run check of 0.6.0 found it. A thin volume ran out for a moment during a flush. The table was committed with a hole, and acknowledged documents then gave error 300.

The layer that draws on the reserve took every "no space" for a `write` that did not fit, and wrote only the current bytes again. But the error came from `sync_file_range`, and was about earlier
bytes. Linux reports that once, so the final sync passed.

`PacedWriter` now keeps its first failed writeback or sync, marks it as a loss of data, and returns it from every later sync. The reserve does not retry such an error. It keeps its code, so a
compaction is still put off and a job still waits, where a plain I/O error would have ended the member. Flushes, compactions and jobs all write through this class.
`test_lost_writeback.py` loses a page of a flush. The same fault did not strike a migration of 10 MB, so that form of the test was dropped.
