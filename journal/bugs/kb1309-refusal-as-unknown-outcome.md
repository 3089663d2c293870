# KB1309: a refusal for space was reported as an unknown outcome

**Found by** an independent, model-run check.

**How it showed.** `findAndModify`, `$merge` and `$out` got error 262 on nearly full disks, and not 14031.

**Cause.** Every such error was taken for that of an entry which is already logged.

**Fix.** Refusals come from `replica::NearlyFull`, and pass unchanged unless part of the request has taken effect.

**Test.** `test_every_kind_of_write_gets_the_same_refusal` in `tests/e2e/disks/test_large_writes_on_small_disks.py`.
