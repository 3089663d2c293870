# KB113: once a clock had been ahead, every new job was forgotten as it ended

**Found by** an independent, model-run tester of the core.

**How it showed.** `createIndexes` failed with "its outcome is no longer kept", though the index was built.

**Cause.** The catalog keeps the hundred jobs that ended last by the leader's clock. After a jump back, the newest looked the oldest.

**Fix.** The leader stamps a change that can end a job later than every job that has ended. Apply is unchanged.

**Test.** `tests/unit/catalog/admission_test.cc`.

**Cost.** A job's `finished` stays ahead until the clock has caught up.
