# KB583: one refusal for overload made a backup begin again

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** During a burst of reports, `underway backup` deleted its half and began again from another member. Under a lasting peak it failed.

**Cause.** It took a refusal for the failure of its member.

**Fix.** It sends a refused request again every 100 ms, for up to 90 s.

**Test.** `test_a_backup_asks_again_when_its_member_is_overloaded`.

**Cost.** A member that refuses everything is left only after 90 s.
