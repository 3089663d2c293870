# KB1353: a refused step-down waived the member's priority

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** After a refused `replSetStepDown: 3600` and a later pause, the lead did not return to the preferred member.

**Cause.** The waiver came before the attempt.

**Fix.** It now comes on success. A member must follow for 12 s before its priority counts, so nothing happens in between.

**Tests.** `test_a_refused_step_down_waives_no_priority`.
