# KB710: a handover cut off one of two members that fetched the log

**Found by** an independent, model-run check of the fix of KB700.

**How it showed.** A leader's majority needed one of two members that were catching up. It handed over to a follower that did not reach the faster
one, and writes stopped for 55 s.

**Cause.** The rule asked only whether the successor reaches the member that sorts into the majority's last place. All members that catch up have
the same pace, so that was decided by their order in the list. If that member was copying a store, the rule did not ask at all.

**Fix.** The successor must reach every voter that fetches the log.

**Test.** `SlowMajority.NoHandoverCutsOffAFetcherBesideAnotherThatCatchesUp`. The 55 s were not repeated on processes.

**Cost.** Without such a successor, the leader waits for the fetcher.
