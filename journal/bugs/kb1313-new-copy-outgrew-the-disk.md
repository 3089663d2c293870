# KB1313: a member freed its only copy for a migration that could not fit

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** A collection of 144 MiB with six indexes took 472 MiB when clustered by a UUID. The member had 250 MiB free, filled its disk, and
could neither serve nor turn back.

**Cause.** The plan took the new copy to be as large as the old one.

**Fix.** A sample of up to 128 places gives the growth. It counts the ids and the cluster key of every entry as if they did not compress, and
compresses the documents in a random order. Both ways of migrating ask for that room. A member that has deferred its writes asks again in every plan
until the release, and turns back if the room has gone.

**Tests.** `InPlaceTest.KeepsItsOldCopyUnlessALargerNewOneFits`.

**Measured** once each, on 600,000 invoices of 137 MiB, with just the room that the member asked for. By the UUID it asked for 614 MiB, grew to 472
MiB, and never had under 219 MiB free. By a small number it asked for 247 MiB, and grew to 167 MiB.

**A sample was not enough.** It can miss a few documents that hold most of the entries. The pass that sums the old copy now reads whole documents, and counts
the entries and the cluster key of each. It also compresses each piece of the collection in its present order, and 256 of its documents in a random one. The old
copy is released only if that measure fits. Otherwise the member serves again, and asks for that much room for an hour, or until a tenth of the collection is gone.
`KeepsItsOldCopyIfAFewDocumentsThatNoSampleMeetsMakeTheNewOneTooLarge` shows it.

**Rejected.** The tables' counts of entries give a bound without a scan, but only with the longest cluster key that is allowed, which is 1 KiB.

**Cost.** A turn reads the old copy once more, where column files used to give the checksums.

**Not covered.** Writes after the release can still fill the disk (KB826).
