# KB1284: a pattern after a collated `$group` changed its total

An independent, model-run check of 0.6.0 found it. "Acme" and "acme" are one group of 120, which a later `$in` with a pattern returned as 100.

The condition was copied ahead of the group, where its pattern told the two spellings apart. A `$in` with patterns now stays behind, as a bare pattern did. `test_a_pattern_after_a_collated_group_leaves_its_total` shows it.
