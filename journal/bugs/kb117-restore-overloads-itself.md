# KB117: `mongorestore` with many workers stopped half done

**Found by.** An independent, model-run check of the stock clients.

**How it showed.** With 48 workers it filled the memory for large messages, and failed with error 262.

**Cause.** Its driver retries a refusal once, with no pause.

**Fix.** If a driver's handshake does not say `backpressure`, its large messages wait in their sockets until there is room.

**Test.** `tests/e2e/test_driver_habits.py`: `test_a_large_write_waits_for_room_if_its_client_would_not_send_it_again`.

**Cost.** Such a driver gets no quick refusal of a large message.
