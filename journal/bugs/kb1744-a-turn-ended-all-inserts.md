# KB1744: a migration in place left the whole set refusing inserts and updates

**Found by** a model-run tester, with no fault.

**How it showed.** Three equal disks had 777 MiB free beside a collection of 57 MiB, which grew to 585 MiB in its new format. Each member migrated in place. From the second turn on, every write got error 14031, also after the job.

**Cause.** The line for inserts rises with the store, by the need of compactions. A turn checked only that the new copy would fit.

**Fix.** A member that is above that line takes a turn only if it will still be above it with the growth, and with the compactions of that growth. It checks again with the measured growth, before it frees its old copy.

**Test.** `InPlaceTest.NoWayTakesTheRoomThatInsertsNeedInTheGrownStore`. In the tester's script, all members now go on serving and taking writes, and ask for about 450 MiB more. With 500 MiB more they migrated, and took writes. That is one run each.

**Cost.** A turn needs up to twice its growth above the line for inserts, though at most 2 GiB more than before.

**Limits, by reading.** A member that already refuses inserts may still take a turn, as before, and ends further below the line. Writes during the turn can use up the room too.
