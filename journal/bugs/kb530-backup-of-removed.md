# KB530: `backup --from` refused a removed member

**Found by** an independent, model-run check of the fixes to members and wrong disks.

**How it showed.** With the usual URI the command said that no member answers. Release 0.5.0 saved it.

**Cause.** The direct connection that a recent fix added kept the URI's set name, and a removed member names no set.

**Fix.** That connection asks for no name. The command has checked the set by then.

**Test.** `test_backup_from_a_removed_member`.

**Cost.** None.
