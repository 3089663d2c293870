# Strict JSON

libbson's reader changed malformed values in silence, and took some query operators for wrappers (KB1366). Only the last option below was built.

| Option | Verdict |
|---|---|
| Checks around libbson | A wrapped integer or a shifted date cannot be seen in its result, so the checks would need a parser of their own. An earlier patch of this kind, which hid `$type` by a regular expression, missed numbers and arrays |
| A library's tree of values | It merges repeated names, and turns a large integer into a double without saying so |
| nlohmann's events, then a pass over the wrappers | Chosen. The events keep order, repeated names and each number's text |

A value that its type cannot hold is refused. That includes a decimal of over 34 significant digits and a time finer than a millisecond. A double is rounded as
usual. Only the command line refuses repeated names, since BSON allows them and tests write such documents as JSON.
