# KB183: `--key-file` failed on a member of an earlier release

**Found by** an independent, model-run check of the latest fixes.

**How it showed.** `backup` and `member force` with the option failed on a member of 0.4.1, which does not know the field `keyProof`.

**Cause.** The command line always sent the proof (KB5).

**Fix.** If the member refuses the field as unknown, the command is sent again without it.

**Test.** `test_key_on_old_member.py`, through a relay that refuses the field. Both commands were also run on three members of 0.4.1.

**Cost.** One more request to such a member.
