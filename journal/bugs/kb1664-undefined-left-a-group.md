# KB1664: a `$match` after a `$group` dropped undefined values from its total

**Found by** a model-run tester of queries.

**How it showed.** A key `{x: "$a"}` puts null, missing and undefined in one group. After `$match: {"_id.x": null}`, its total was 11 and not 111.

**Cause.** The condition was also run before the group, where null does not match undefined.

**Fix.** For a key of one field, only tests of scalars are run early.

**Test.** `test_a_match_on_a_groups_key_keeps_its_undefined_members`.

**Cost.** Such a report reads every document if it asks for a null, array or document key.
