# KB1327: `$$NOW` in a validator or a read was the member's own clock

An independent, model-run check of 0.6.0 found it. One wrong clock refused valid writes, and made a find disagree with an update.

The default of `expr::Variables` was the machine's clock. It is now `SetMillis`, as for KB1320. `test_validators_and_reads_use_the_sets_time` shows it.
