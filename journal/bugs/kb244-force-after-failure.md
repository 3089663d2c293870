# KB244: `member force` said that the set was not forced, and then it was

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** The two survivors could not talk until the command had failed. The other three took a write. Then the survivors forced the set,
and that write was lost.

**Cause.** A survivor with a better log takes a force over, with 30 s of its own from when it reads the request. The member that the operator had asked
granted its vote although its own attempt had ended.

**Fix.** From set version 6 on, a force that was taken over names the member that the operator asked, which votes for it only while its own attempt lasts. A force needs
every survivor's vote, so the attempt's end is final, also across a restart. If that member has already stood or granted a ballot, or the set's version is
older, nobody can know, and the error says that the force may still take effect.

**Tests.** `Force.OneThatWasAbandonedNeverTakesEffect` and `Force.OneWithABallotOnItsWayIsInDoubt`. The simulator does not force sets.

**Cost.** One more field in such a request.
