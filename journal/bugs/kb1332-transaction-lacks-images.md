# KB1332: a transaction that spanned a `collMod` committed without images

An independent, model-run check of 0.6.0 found it. A stream that required images then ended.

A statement notes images by its snapshot's catalog, and the commit did not compare that option. Turning images on is now a write conflict, as a change of validator is, so drivers and `$merge` run the transaction again.
`test_a_transaction_that_began_before_images_were_kept_has_them` shows it.
