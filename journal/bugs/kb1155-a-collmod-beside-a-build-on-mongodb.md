# KB1155: `mirror run` exits at a `collMod` while a MongoDB target builds an index

MongoDB refuses `collMod` on a collection while it builds one of its indexes. `run` tries 30 times, for about 3 s, and then exits with 1 and MongoDB's error.

A change of the source's validator during a build of about 20 s ended `run` in 3 runs of 3. One run without that change went on. Started again after the build, each mirror finished
with equal copies. A fix would postpone the change until the build has ended. The bug was found after the source of 0.6.0 was final, and has no test yet.

**Fix in 0.6.1.** The change is put off until the build has ended. Documents go on arriving, and `finish` waits for it.

**Test.** `test_a_change_of_options_waits_for_mongodbs_build` in `tests/e2e/mirrors/test_one_collections_trouble.py`.
