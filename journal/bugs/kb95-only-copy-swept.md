# KB95: recovery deleted the only copy from `damaged/`

**Found by** an independent, model-run check of earlier suspicions.

**How it showed.** After a force, `damaged/` was removed as soon as the configuration changed again, though it held writes that existed
nowhere else. A second damaged store was deleted outright while the first was still there.

**Cause.** The sweep asked whether the newest configuration was a forced one. Each kind of file had one name in `damaged/`.

**Fix.** Everything that is set aside gets a name of its own, which records how often the set had been forced by the end of the member's
log. A member that has caught up removes only what dates from after the latest force. A member with something set aside and no log no
longer helps to found a new set. A note written at the force was rejected: a member that is down or copying then would miss it.

**Test.** `test_each_log_that_a_force_gave_up_stays`.

**Cost.** What predates a force takes disk space until an operator removes it.
