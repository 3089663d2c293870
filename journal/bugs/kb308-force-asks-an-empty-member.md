# KB308: under `--auth`, `member force` failed if the first member named was empty

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** "This member is recovering, and does not know that login." The same names in another order worked.

**Cause.** The command asked only the first survivor, which had no users.

**Fix.** It asks the first that accepts the login.

**Test.** `test_a_force_may_name_an_empty_member_first`.

**Cost.** None.
