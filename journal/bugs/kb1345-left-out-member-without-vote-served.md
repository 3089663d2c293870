# KB1345: a left-out member without a vote went on serving

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** Twenty seconds after a force, it still answered with a write that the force had undone.

**Cause.** A member was told that it was left out only in answer to a message of consensus, and this one sends none.

**Fix.** The leader of a forced set also answers the roster of a member that it does not list.

**Tests.** `test_it_stops_serving_once_a_force_has_left_it_out`.
