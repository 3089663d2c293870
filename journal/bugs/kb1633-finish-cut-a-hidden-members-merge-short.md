# KB1633: `finish` cut short a `$merge` on a hidden member of MongoDB

A model-run test of the fix for [KB1257](kb1257-finish-cut-mongodbs-statements-short.md) found it. **How it showed.** A `$merge` that had run for seconds got error 371 after 418 of its 2,000 results.

**Cause.** The search for long writes asked only the members that `hello` lists.

**Fix.** It also asks the hidden ones of the set's configuration, if they answer. That left out [two more kinds of member](kb1680-merge-on-an-unlisted-member.md).

**Test.** `test_so_does_it_for_a_merge_that_the_leader_does_not_show[hidden]` in `mirrors/test_outdated_knowledge.py`.
