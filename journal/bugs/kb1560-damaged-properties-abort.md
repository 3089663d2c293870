# KB1560: one bit in a table's properties aborted the member at every start

**Found by** a model-run test of the salvage, with random damage. It aborted `backup --salvage` too.

**Cause.** RocksDB parses a table's properties block before it checks that block's checksum. The top bit of its last word says that it has a hash
index, and an assertion on that index failed. The fix of KB1222 checked only the footer.

**Fix.** Before RocksDB gets a table, the same place now also checks the block that lists the others, and the properties. RocksDB checks every other
block before it parses it.

**Test.** `CheckTest.NoTopBitNearATablesEndAborts`.

**Cost.** Two more small reads when a table is opened, of bytes that RocksDB reads next.
