# How long a member trusts its copy of the users

**Problem.** A member without a leader cannot know that a user was dropped (KB1201). But an outage is when operators most need the status, a backup and a force.

**Decision.** Under `--auth` each member asks the leader for a round once a second. Its users are stale 15 s after the last round began, and from its start. A read on a
stale member asks for a round first, and fails with a retryable error if there is none. The status stays open to users with a role on every database, and data to the key.

| Option | Why it lost (all by reading) |
|---|---|
| Go by whether a leader is heard | A follower that hears the leader and cannot apply would stay trusted |
| Ask only when a read comes | The last round could then be old at the start of an election, and follower reads would fail through it |
| Refuse every login | `status` and `/metrics` would fail in each outage, unless the key were handed to monitoring |
| A proof of the key with each read | No stock tool can send it. As a password, under MongoDB's name `__system`, any can |
| Let the key log in at any time | It would be a second, permanent account that no command can drop |

A write needs a leader, and is judged when it is logged, so it needs no such check.
