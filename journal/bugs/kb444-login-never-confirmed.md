# KB444: a login without a leader ended at any later change of the password

**Found by** an independent, model-run check of clients and drivers.

**How it showed.** A client logged in to a follower while the leader was frozen. Long after, the password was changed. That connection stayed in the pool, and its requests
failed with error 13.

**Cause.** Such a login stayed unconfirmed for good, so a later change looked like one that the member had missed.

**Fix.** Each second, a member with such logins asks the leader. It confirms those whose password is then still the user's.

**Test.** `test_a_login_without_a_leader_outlasts_a_later_change_of_password`.

**Cost.** One round to the leader. A change that comes before that round still ends the login, since the member cannot tell whether it came first.
