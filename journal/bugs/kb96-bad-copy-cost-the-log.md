# KB96: a copy that did not open cost the receiver its log

**Found by** an independent, model-run check of earlier suspicions.

**How it showed.** A member copied a table with a damaged footer, restarted, and came back with an empty log. With the damaged donor, that
made two of three, and the set waited for an operator.

**Cause.** The log was switched before anything had opened the copy. When the copy then failed, the old log was deleted with it.

**Fix.** The copy is checked before the switch (KB37). If it still does not open, the start moves the old log back.

**Test.** `test_a_log_comes_back_if_the_copy_that_replaced_it_does_not_open`.

**Cost.** After that fallback the member must be verified again, since its old log is short of its crash mark.
