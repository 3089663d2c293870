# KB170: beside a member whose log was full or hung, removing a working one still stopped the set

**Found by** an independent, model-run check of the first fix for KB72.

**Cause.** That fix counted every member that answered heartbeats as working.

**Fix.** A removal first logs an empty entry, and counts only the members that sync it. [KB72](kb72-removal-stops-set.md) has the cost.

**Test.** `Membership.AMemberWhoseDiskHangsDoesNotCountAsRemaining`.
