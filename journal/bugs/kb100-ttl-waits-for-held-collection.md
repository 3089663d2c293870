# KB100: one held collection stopped expiry in the others

**Found by** an independent, model-run check of earlier leads.

**How it showed.** While a slow `updateMany` held a collection with a TTL index, nothing expired in an idle one, for 36 s.

**Cause.** Expiry waited 10 s for the hold, and the error ended its round. The next round began with the same collection.

**Fix.** Its deletes wait half a second, and an error skips only that index until the next round.

**Test.** `test_documents_expire_while_a_statement_holds_another_collection`.

**Cost.** On an overloaded set, expiry gives way sooner.
