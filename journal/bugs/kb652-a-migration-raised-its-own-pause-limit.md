# KB652: a migration raised its own pause limit

**Found by** an independent, model-run check of jobs on small disks.

**How it showed.** A migration of 150 MiB asked for 568 MiB and was given 598. With no writes, every member stopped for space at 70%.

**Cause.** It was admitted at the present pause limit plus 1.5 times the data. That limit follows the store's reserve for compactions, which grows with the tables up to 2 GiB, and so with the new copy.

**Fix.** A migration is admitted against the limit that will hold once its copy is whole, and its note asks for that. To leave the copy out of the limit was rejected:
the member would then refuse writes before the job pauses. A build already claims twice what it leaves.

**Test.** `RunnerTest.AMigrationAsksForTheRoomByWhichItsCopyRaisesTheStoresReserve`. In the finder's case the note now asks for 718 MiB, and with 748 the migration ends.
`AJobBeginsOnlyInRoomThatOtherJobsWillNotNeed` keeps its figures, now on top of a reserve that has stopped growing.

**Cost.** In a store of under 2 GiB, a migration asks for up to its collection's size more, and at most 1 GiB. One that would only just have fitted now waits before it begins.
