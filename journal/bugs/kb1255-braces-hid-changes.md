# KB1255: a database named `firm{42}` gave the mirror no changes

An independent, model-run check of 0.6.0 found it. With `--db`, `finish` passed while the target had 1 of 100 invoices.

**Cause.** MongoDB puts the name of a watched database into a regular expression, and does not escape braces. It does the same with a `$match` on `ns.db`.

**Fix.** For a name with anything but ASCII letters, digits, `_` and `-`, the feed follows the whole set and picks its own events. That reads other databases'
events too.

**Test.** `test_a_database_with_braces_in_its_name_is_followed` in `tests/e2e/mirrors/test_outdated_knowledge.py`.
