# KB1910: an object store's address became a local folder

**Found by** a model-run review of a fleet's daily work.

**How it showed.** `backup s3://bucket/monday` and `archive run s3://...` reported success, and wrote a local folder named `s3:`.

**Fix.** Every option that names a folder refuses a colon before the first slash, which is the rule of scp and rclone. That covers `remote:bucket` and `host:/path` too.
A time of day, as `date -Is` prints it, and a folder that exists still pass, so that scripts keep working. An existing `s3:` does not, since the bug made it.
A client for object stores was not built: it would bring credentials, retries and dialects, and rclone has them. The manual has a recipe.

**Tests.** `test_object_stores.py`, which also runs the recipe's own lines against a local remote.
