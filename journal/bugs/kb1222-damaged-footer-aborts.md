# KB1222: a damaged footer aborted the member at every start

An independent, model-run check of 0.6.0 found it. **How it showed.** Eight bytes of a footer were overwritten, and the member died of `std::bad_alloc` at each start.

**Cause.** RocksDB allocates the size that a footer names before it compares that with the file.

**Fix.** The file layer [checks the footer](kb1141-damaged-footer-starts-no-repair.md), and both of its handles, before RocksDB sees the table. That covers starts, copies, backups and restores.

**Test.** `test_a_footer_that_names_a_huge_block_is_repaired`.
