# KB1361: a rename showed the new database's readers deleted values

An independent, model-run check of 0.6.0 found it. The duplicates of a failed build followed the collection to another database.

**Cause.** A rename gave every job of the collection the new name, and `listJobs` shows a job to the readers of its database.

**Fix.** A job with an error stays in its database. The rename says so in a new field, so that old entries replay as before. Forgetting the values would have taken
them from those who may see them.

**Test.** `test_a_rename_reveals_no_deleted_value` in `tests/e2e/collections/test_collection_rights.py`.

**Limit.** A member of 0.6.0 ignores the field, and earlier renames are not undone.
