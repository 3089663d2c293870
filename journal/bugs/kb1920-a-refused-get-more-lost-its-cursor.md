# KB1920: a refused `getMore` invited a retry, but had lost its cursor

**Found by** a model-run review against the drivers' specification of backpressure.

**How it showed.** With the members' buffers full, PyMongo got error 262 with `RetryableError`, sent the `getMore` again, and gave the application `CursorNotFound`.

**Cause.** Any error closed the cursor, and every refusal for overload got the label.

**Fix.** A document that lacks room is held over, and the cursor stays. A query that runs out of memory or files in the middle of a batch cannot go on. So a
`getMore` gets the label only if its cursor is still there, whatever refused it. That covers change streams too.

**Test.** `test_a_get_more_that_is_refused_for_room_keeps_its_cursor`, and `test_a_refusal_that_ends_the_cursor_invites_no_retry`.
