# KB1642: a command with closed standard streams logged into its own files

**Found by** a model-run tester of the operator's tools.

**How it showed.** An archiver that was started with `>&- 2>&-` saved a damaged base, and `index verify` failed on a sound set.

**Cause.** The first files and sockets that it opened got the numbers 1 and 2.

**Fix.** Every command first opens `/dev/null` for each standard stream that is closed.

**Test.** `test_no_file_or_socket_takes_the_place_of_a_closed_standard_stream`.
