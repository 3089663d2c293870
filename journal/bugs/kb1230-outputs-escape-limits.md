# KB1230: `$out` and `$merge` escaped the limits on files and memory

An independent, model-run check of 0.6.0 found it. Many windows before a `$out` opened every descriptor, and the leader exited.

Those limits apply only to a refusable operation, and these pipelines run as changes of the catalog, which were not marked so. `Outputs::Run` now marks them before anything is charged.
`test_a_pipeline_that_writes_keeps_to_the_share_of_files` shows it.
