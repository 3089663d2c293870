# KB971, KB1041, KB1060, KB1065 and KB1066: faults of archives, streams and mirrors

**Found by** model-run checks, before these features were released. Each test failed before its fix.

| | Fault | Fix | Test |
|---|---|---|---|
| KB971 | An archiver whose directory was deleted only warned | Before each step it checks the directory's inode and its subfolders, and exits 1 if they stay wrong for 3 s | `test_an_archiver_whose_directory_is_lost_exits_and_can_begin_again` |
| KB1041 | A mirror copied a collated collection by upserts, each of which took a log entry | At first it inserted, and replaced only what was refused. Now [such writes share entries](../design/collations.md#decisions) | `test_a_collated_collection_is_copied_in_batches` |
| KB1060 | A stream of the whole set missed a rename out of `admin` | A rename's target is tested first | `test_a_stream_of_the_set_sees_a_rename_out_of_admin` |
| KB1065 | `mirror abort --discard` on a restored target deleted nothing, since a restore changes the first half of each UUID | It compares the second halves, which are the collections' ids | `test_a_restored_target_discards_its_copy` |
| KB1066 | A MongoDB source's `$out` ended a mirror, which passed on the option `temp` | The option is left out | `test_the_temporary_collection_of_a_mongodb_out_is_followed` |
