# KB661: a force's refusals sent the operator in a circle

**Found by** an independent, model-run check of the fixes to recovery.

**How it showed.** Two running survivors that did not hear each other each said to start the other and name it first. Neither gave a way out. No release has this.

**Cause.** The refusal that came with the fix of KB620 assumed that the unheard survivor hears everyone.

**Fix.** It says that another survivor may know more, and gives the two forces that remain if none does, with what each loses.
Asking another is safe, since the member that refused also withholds its vote from a candidate that is no better (KB660).

**Test.** `LossyForce.ARefusalInDoubtGivesBothChoicesAndWhatEachLoses`.

**Cost.** None.
