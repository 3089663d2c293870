# KB690: Python blames a dead TLS connection's error on a healthy one

**Found by** the project's own tests. `test_invoicing_across_a_killed_primary[locked-pymongo]` failed once.

**How it showed.** After the leader's kill, an insert's retry failed with "Broken pipe" while it *read* from the new leader, which had closed nothing.

**Cause.** Python's `ssl` module leaves a system error in OpenSSL's queue for the thread, and reports it again when a read on another connection must wait
([CPython issue 148594](https://github.com/python/cpython/issues/148594)). OpenSSL queues such errors since 3.4. Two TLS connections within one Python process show it, with no
database: close the far end of one, write to it and read from it, and then do so on the other. That fails on Python 3.11.17 with OpenSSL 3.6.5, and passes on 3.11.10
with 3.3.7 and on 3.11.2 with 3.0.19.

**Fix.** None is possible on a server. The first error comes from a dead process's kernel, and the second from no server at all.

**Test.** The tests' Python now has an OpenSSL before 3.4, and the test that failed is unchanged. On a later one,
`test_a_write_over_tls_is_retried_after_the_leaders_death` in `tests/known` shows the bug.

**Cost.** That known test is skipped in CI.
