# KB1323: a filtered stream missed events because of another stream

An independent, model-run check of 0.6.0 found it. Streams share hashes by which they skip entries, and those of looked-up documents were kept as long as their chunk.

Hashes now carry the position of their lookups. A request that began later goes by namespaces alone, and looks the documents up itself. Computing the hashes again was rejected: other threads read them without a lock, and a stream with small
batches would hash its whole chunk for each. `test_a_lookup_by_another_stream_hides_no_event` shows it.
