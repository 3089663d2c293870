# KB2071: long writes queued where no overload is judged

CI found it before any release, on starved cores. A write that finds the pool of searches full first tries briefly in another pool. A flood queued there without limit, so none of 900 requests was refused.
A write now passes only if that pool has a thread free, and at most 32 searches wait. `test_its_long_writes_are_refused_for_overload` shows it under the address sanitizer and load.
