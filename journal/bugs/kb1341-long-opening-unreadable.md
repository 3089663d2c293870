# KB1341: an overlong address made log segments unreadable

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** A configuration with an address of 300,000 characters was accepted. After the next segment and a plain crash, every member called
its log damaged, and the set came up without 100 acknowledged writes.

**Cause.** A segment's opening holds the configuration. The writer had no limit, and the reader took anything over 256 KiB for damage.

**Fix.** The reader takes the opening's length from its header, so logs that 0.6.0 wrote are read whole. A change of members or a force refuses an
address over 255 bytes. A refusal in the writer would have stopped every member on a committed entry.

**Tests.** `LogTest.ReadsAnOpeningOfAnyLength` and `test_an_overlong_address_is_refused`.
