# KB1221: a flipped bit in a temporary file gave a wrong total

An independent, model-run check of 0.6.0 found it. A sort of 150 MB added up to 166,777,216 for 150,000,000, with no error. Joins and windows did the same.

`TemporaryFile` had no checksums. Each block of 4 KiB now ends with one, seeded by the file and the block's number, so a zeroed, stale or misplaced block fails too. The query fails, and the store is not
repaired, since it is sound. Keeping the checksums in memory was rejected: that grows with the file, and a join reads pieces of 2 KiB, which rules out large blocks. The cost is one more copy of each spilled byte.
`TemporaryFileTest.ADamagedOrMisplacedBlockFailsItsRead` shows it.
