# KB1572: a dead member's last, late message stopped the archive beside a slow leader

**Found by** a model-run tester of the fix for KB1521, which caused it. No release has it.

**How it showed.** Every stamp was marked late for as long as that member was away.

**Cause.** A far lower reading put the time in doubt until that member's next message.

**Fix.** The doubt lapses a second after the reading would have been believed.

**Test.** `MajorityClock.TheDoubtOfADeadMembersLastMessageLapses`.
