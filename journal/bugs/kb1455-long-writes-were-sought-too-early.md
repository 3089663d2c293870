# KB1455: `finish` cut a statement that began seconds before its pause

A model-run check of the first fixes for 0.6.1 found it. The source had 300 users.

**Cause.** The look for long writes came before checks that have a round trip for each user.

**Fix.** It looks again after them.

**Test.** The project has none for this order. The tester's script was run again.
