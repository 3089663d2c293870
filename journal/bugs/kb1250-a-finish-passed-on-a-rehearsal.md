# KB1250: a mirror reported success on the strength of a rehearsal

**Found by** an independent, model-run check of release 0.6.0.

A database left MongoDB in a rehearsal, and the block was lifted. Once anything else had blocked MongoDB, `run` and `finish` of the real move exited with 0,
with 0 of 200 documents in the target. The mirror took every nameless block for its own.

**Fix.** A finished mirror now counts only while its own hold stands, and any lift voids that hold. The target must also be the same set, take writes, and still
have one of the collections.

The original script moves one of MongoDB's two databases, which now needs `--accept blocking-others`. It was rerun with only that flag added.

**Test.** `test_a_rehearsal_does_not_pass_for_the_real_move` in `mirrors/test_one_writer.py`. See [who owns the data](../design/who-owns-mirrored-data.md).
