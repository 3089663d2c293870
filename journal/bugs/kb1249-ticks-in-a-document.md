# KB1249: three kinds of condition ignored `maxTimeMS`

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** Phrases, a long `required` and a collated equality each ran for 20 s on one document under a limit of 1 s.

**Cause.** They ticked once before all their work, or never.

**Fix.** Each phrase and each required name is charged as it is tried, and a collator ticks by the text that it reads.

**Test.** `test_a_long_list_of_required_names_keeps_to_the_time_limit` and `Collator.ChargesItsRequest`. None covers phrases.
