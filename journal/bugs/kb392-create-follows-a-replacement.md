# KB392: `index create` waited for the job that replaced its index, and succeeded

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** A script repeated `index create --unique` while that index was being replaced by a plain one. It exited 0, and a duplicate was then accepted.

**Cause.** `createIndexes` matched the old index and named no job. The command then followed any job for an index of that name.

**Fix.** The command fails with error 117 if its index has a successor with another definition.

**Test.** `test_create_fails_if_its_index_is_being_replaced_by_another`.

**Cost.** One or two more requests for each `index create`.
