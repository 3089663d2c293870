# KB1594: a true retry on a pool's spare connection was always refused

A model-run test of the fixes for 0.6.1 found it, and no release has it. **Cause.** [KB1490's fix](kb1490-slow-twin.md) dated a connection's first request from its opening. With `minPoolSize`, that can be hours earlier.

**Fix.** It does so only if the request follows the login [within 25 s](kb1632-twin-after-a-late-hello.md).

**Test.** `test_a_pymongo_retry_after_a_silence_gets_its_reply`, with a spare connection. The test of a slow login now ends that login just before the twin, as a driver does.
