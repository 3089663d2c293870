# KB315: the reply to a batch of upserts could pass 48 MB

**Found by** a lead of an independent, model-run check of the fix for KB232.

**How it showed.** A batch whose upserts made 8 KB `_id`s got a reply that is larger than any driver takes, so its client could not learn what had run.

**Cause.** The batch stopped only once the `_id`s alone had passed the limit. Their framing and the write errors came on top.

**Fix.** Before statements are logged, their part of the reply is counted, with room for an error for each that would be left. Errors keep their texts only if there is room.

**Test.** `test_a_batch_stops_once_its_upserted_ids_fill_a_reply`, which now checks the reply's size.

**Cost.** An unordered batch keeps 112 bytes for each statement that is left. One of 100,000 upserts that fills a 47 MB message still passes.
