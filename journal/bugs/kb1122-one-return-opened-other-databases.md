# KB1122: one database's return opened the old copies of others

**Found by** a model-run check before release 0.6.0.

MongoDB has one block, and nothing recorded which databases relied on it.

**Fix.** Its holds now do. The way back names the database that it would open, and is refused without `--accept opening-others`. MongoDB cannot keep that
database blocked, so the earlier test, which expected both the return and the block, was replaced.

**Test.** `test_the_return_of_one_database_opens_another_only_with_consent` in `mirrors/test_one_writer.py`. See [who owns the
data](../design/who-owns-mirrored-data.md).
