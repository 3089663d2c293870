# KB121: of two writes sent at once in one session, one was acknowledged and never ran

**Found by.** An independent, model-run check of the stock clients.

**How it showed.** With `Promise.all` on one Node.js session, outside a transaction, 46 to 49 of 50 acknowledged inserts were missing.

**Cause.** That driver gives both commands the same `txnNumber`, and a stored result was matched by session and number alone.

**Fix.** The record of a result holds a checksum of its verb, collection, variables and statements (an independent, model-run check found `let` left out at first). A write that does not match fails with 117. Two
writes that are the same in every byte cannot be told from a retry, here or on MongoDB.

**Test.** `tests/e2e/test_driver_habits.py`: `test_another_write_with_the_same_number_is_not_taken_for_a_retry`.

**Cost.** A checksum of every retryable write. Session records of version 2, four bytes longer, once the set version is 6; until then the
fault remains. Records of version 1 are still read, and match any write.

**What else was weighed.** Running the second write under another key would serve both, but would run a true retry twice if its program had
changed a document in between.
