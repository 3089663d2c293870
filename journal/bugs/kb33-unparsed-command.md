# KB33: a command that did not parse left its transaction open

**Found by.** Independent, model-run checks of the write path and of the stock clients.

**How it showed.** After an unknown field or command the application could commit the rest.

**Cause.** The session fields were lost with the rest of a request that failed to parse.

**Fix.** `wire::Skimmer` reads them from the message's bytes, whatever else is wrong with it, and the failure aborts the transaction as any
other does.

**Test.** `tests/e2e/transactions/test_transaction_life.py`: `test_a_command_that_does_not_parse_aborts_it`; `Skimmer.*`.

**Cost.** None for a request that parses.
