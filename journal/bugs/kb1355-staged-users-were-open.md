# KB1355: lesser roles could read and add to staged users

An independent, model-run check of 0.6.0 found it. While a mirror or `mongorestore` copied users, a user with `readWriteAnyDatabase` read their hashes, and
added a user with `root`. It could also change a mirror's record.

**Cause.** The staging collections and the record were ordinary collections of `admin`.

**Fix.** `command/trusted_collections` guards the names in `admin` that begin with `tempusers`, `temproles` or `underway_mirror`. A change needs an
administrator of everything, and a read needs `backup`. Any text in a request on `admin`, or in a view that it names, counts as a name, so no list of stages has
to be kept. `$out`, `$merge` and renames check their own namespaces. The merge takes users from no other collection. Listings hide these collections from users
who may not read them, or their `mongodump` would fail.

Leaving `admin` out of the `AnyDatabase` roles was the other option. It would not stop `readWrite` on `admin`, and would break programs that keep data there.

**Test.** `test_lesser_roles_reach_no_collection_that_the_system_trusts` in `tests/e2e/security/test_dumped_users.py`.
