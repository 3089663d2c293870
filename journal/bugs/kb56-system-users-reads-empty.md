# KB56: `admin.system.users` read as empty

**Found by** an independent, model-run check of clients.

**How it showed.** A count of it gave 0 on a set that had users.

**Cause.** Collections named `system.*` were refused only when they were created.

**Fix.** `admin.system.users` and `admin.system.roles` are refused, with a pointer to `usersInfo`.

**Test.** `test_the_collection_of_users_is_refused_and_not_empty`.

**Cost.** None.
