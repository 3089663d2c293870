# KB1772: an endless `$out` kept `finish` from passing or failing

A model-run tester saw it once. **How it showed.** A MongoDB source repeated a `$out` of 30,000 documents. Of ten tries with different rates and limits, two had no end after 70 s.

**Cause.** The collection was small enough for the pause, so it did not count as outrunning the copy. But the source wrote about as fast as its changes could be read. The lag stayed near 4 s, and a pause begins only below a tenth of its limit.

**Fix.** Once all else is compared, `finish` fails and names the collection if the lag has not fallen during twenty replacements and the length of the longest pause. The case that had hung twice then failed after 22 s.
To begin the pause in spite of the lag would stop the source's writes for a finish that is likely to fail.

A mirror that lags for any other reason still waits, and `status` shows that. A burst of writes ends by itself, and release 0.6.0 waited for it too.

**Test.** `test_finish_fails_if_replacements_keep_the_mirror_behind` in `mirrors/test_one_collections_trouble.py`.
