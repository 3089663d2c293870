# KB1481: an upgrade made a refused restore lack writes

A model-run tester of the fixes for archives found it. The clocks had been ahead under 0.6.0. Once an upgraded leader had noted its first true time, the restore exited with 0 and had 1 of 101 documents.

Any noted time was taken to explain all the slices in which that stamp stood. Slices before the first note now stay unexplained. `test_a_setback_under_0_6_0_is_still_refused_after_the_upgrade` shows it.
