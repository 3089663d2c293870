# Checks that failed while the 0.6.1 fixes were merged

| Failure | Cause | Change |
|---|---|---|
| Three shares of `job_test` were killed for memory under ThreadSanitizer, at 24 to 39 GB each | The new estimate of a copy asks for 128 split points. Their search was recursive, up to 512 deep, and the sanitizer keeps every distinct stack | The search is a loop. The test also keeps its samples between plans, as the runner does, which alone only halved the memory |
| `ChangesTest.AChangeIsJudgedAfterOneThatFailedButWasLogged`, twice | By reading, it took its starting position while the new leader still committed entries of its own | It takes that position later. An independent, model-run review found it as strict |
| Two cases of `test_pause.py` | Their stand-in for a `$out` lacked the new form of name, and a move could then see it under its first name | It has that form, and is made before the move |
| `clang-tidy` in three files, and Prettier in one | A possible division by zero, a macro of ICU, and layout | Each was mended |

One load of mirrors to MongoDB ended with two extra views in one of seven finishes. That fits KB1268, whose fix was then extended, but the cause was not confirmed and the load was not run again.
