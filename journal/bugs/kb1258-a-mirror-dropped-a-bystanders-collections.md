# KB1258: a mirror dropped what another application created on MongoDB

An independent, model-run check of 0.6.0 found it. A new database's empty collection and view vanished from a MongoDB target within seconds.

**Cause.** The mirror took whatever the source lacked for a stray of its own.

**Fix.** The record lists each name before the mirror creates it, and only those names are dropped, also by `--discard`. Another application's view under a name
that the source has is an obstacle. A test by database would still have dropped a bystander's view in a mirrored database. A record of 0.6.0 gets its names from
its pairs and the source's listing.

**Test.** `test_what_another_application_creates_in_a_mongodb_target_stays` in `tests/e2e/mirrors/test_others_data.py`.
