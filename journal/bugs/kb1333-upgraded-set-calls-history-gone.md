# KB1333: a small upgraded set of five called its history gone

An independent, model-run check of 0.6.0 found it. The first KiB of its log had no entry with a time, so the search began at entry 1.

A probe now reads on until it meets such an entry. The test of KB1322 shows it.
