# KB1441: equal first writes of a new session were acknowledged while one ran

The model-run measurement of KB121's fix found it. It took no fault: of five equal writes that were sent at once in a new session of asynchronous PyMongo, all succeeded and one ran.

A repeated number was doubted only in a session that had skipped one, and these skip none. [The note on logged skips](../design/logged-skips.md) and KB121's entry have the fix, its cost and its test in `test_shared_numbers.py`.
