# KB183: `--key-file` fails on a member of an earlier release

**Found by** an independent, model-run check of the latest fixes.

**How it showed.** `backup` and `member force` with the option failed on a member of 0.4.1, which does not know the field `keyProof`.

**Cause.** The command line always sends the proof (KB5).

**Fix.** Not tried.

**Test.** None: the project's tests run no older binary.

**Cost.** None.
