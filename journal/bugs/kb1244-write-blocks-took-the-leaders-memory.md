# KB1244: write blocks times collections took the leader's memory

**Found by** an independent, model-run check of release 0.6.0.

With 1,000 blocks, each collection kept its own parsed copy of 600 KB, and the leader passed 4,000 MiB.

**Fix.** Collections with the same blocks now share one parsed copy. Before the fix, the test's 500 blocks and 500 collections took 788 MiB.

**Test.** `test_collections_share_their_parsed_blocks` in `limits/test_write_block_memory.py`.
