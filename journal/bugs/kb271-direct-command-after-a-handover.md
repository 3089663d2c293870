# KB271: a direct `index create` failed with "there is no leader" after a handover

**Found by** an independent, model-run check of the fixes. KB242's fix caused it.

**How it showed.** With `directConnection=true`, the command failed 30 s after its member had handed over, though the set had a leader.

**Cause.** Its patience was renewed only while a member that it could reach was the leader.

**Fix.** It is also renewed while one of them follows a leader. That covers a leader that only the operator cannot reach.

**Test.** `test_a_direct_command_follows_its_job_through_a_handover`.

**Cost.** None.
