# A key file with a byte-order mark proved nothing to a member without one

It showed when a test began to create its first user with the key. A force and a backup without a leader had the same fault.

**Cause.** Members ignore the mark among themselves, but a command's proof used the file as it was.

**Fix.** A member accepts the proof of either spelling.

**Test.** `test_a_key_that_an_editor_has_marked_is_proved_by_the_plain_one` in `tests/e2e/security/test_first_user.py`.
