# KB1402: a new member got its vote without a unique index

**Found by** a model-run tester of release 0.6.0.

**How it showed.** A unique build ended during its copy, and it voted while its own build was at 0%.

**Cause.** The leader asked only for the indexes that had taken effect by the member's addition.

**Fix.** It also asks for those up to the newest unique index that it has seen take effect.

**Tests.** `Membership.AJoinerAlsoNeedsAUniqueIndexThatTookEffectAfterItsAddition`.
