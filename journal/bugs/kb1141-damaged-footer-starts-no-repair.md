# KB1141: a damaged footer failed scans, and started no repair

An independent, model-run check of 0.6.0 found it. **How it showed.** A bit flipped in a table's footer on a running member. Its scans failed with "an unknown checksum", while `status` and `validate` passed.

**Cause.** No checksum covers a footer, and each reader guessed what an odd one means. Lookups and `CheckFile` took every unknown feature for damage, and scans took none.

**Fix.** `sst::Footer` is the one check, and every table passes it when it is opened. Every release wrote one kind of footer, so any other is damage. An unknown feature behind a good checksum is not, and both guesses are gone.
A donor whose table cannot be read for a copy or a backup now checks that table, where it only said that the file was lost.

**Test.** `test_a_scan_that_meets_a_damaged_footer_starts_a_repair`. As an expected failure it waited for a copy of a store, which so small a set never makes. It now waits for the store to be set aside, and failed before the fix.

**Cost.** Two small reads when a table is opened, of a page that is read next anyway. Nobody knows whether this was the failure that first had this id.
