# KB116: large writes with `w: 0` were dropped in silence

**Found by.** An independent, model-run check of the stock clients.

**How it showed.** Sixteen loaders sent 45 MB each, and a fifth of the documents never arrived.

**Cause.** A large message was refused for lack of memory even if it wanted no reply.

**Fix.** It waits in its socket until there is room.

**Test.** `tests/e2e/test_driver_habits.py`: `test_a_large_write_waits_for_room_if_its_client_would_not_send_it_again`.

**Cost.** Later requests on that connection wait behind it.
