# KB303: a survivor that was forced without its log refused every running driver

**Found by** an independent, model-run check of the operator's tools. KB221's fix caused it.

**How it showed.** Two of three members were lost, and so was the survivor's log. After the force, a running client got error 93 until
it was restarted.

**Cause.** The set's id was only in the log, so the force drew a new one. At one of the three old addresses, that looked like another set.

**Fix.** A member keeps its set's id in `LOGGED`. If its store outlives its log, and it is then forced, it also accepts the clients of that
id, through restarts. Keeping the id itself would be unsafe, since the epoch is lost with the log. Accepting any forced set at an old
address would bring KB221 back.

**Test.** `test_a_survivor_that_is_forced_without_its_log_keeps_its_drivers`.

**Cost.** One small synced write when a member first joins a set. Members that are added later do not know the former id, so a client
that was idle since before the force, and reaches one of them first, must still be restarted unless the set is back at most of its addresses.
