# Logins without a leader

An independent check dropped an administrator, cut the power of all three machines and started one. The dropped user logged in and
forced the set. A replaced password worked, and the new one did not.

## The cause

The store has no write-ahead log, so after a crash it is as of its last flush. The rest is in the replicated log, but a member applies
an entry only once a leader says that it is committed. A lone survivor never hears that. `backup --from` had the same cause: it refused
such a member, and a plain copy of its store would have lacked acknowledged writes.

## Options

| Option | Verdict |
|---|---|
| Refuse logins until the member has caught up | Not built. Forcing a set needs a login on exactly that member |
| Flush the store at each change to users | Not built. A change can be acknowledged, and in this member's log, before it is applied here or the flush ends |
| Read the changes to users from the log's unapplied end (`e9e0c3b`) | Chosen. It is what forcing the set would commit |

An entry there may never commit. It was still authorized when it was logged, so it counts only while the log holds it. The log is read
once at start, and again at each login that no leader confirms, from where the last reading ended.

No reading helps a member that never received the change. Its login is marked unconfirmed, and ends when the credential changes. Writing
that rule showed a second hole: a SCRAM conversation could be held open across a change of password. Its last step now compares the
credential again.

A backup from a member without a leader takes the same end of the log, and `restore` applies it.

## A byte-order mark in a key file

Dropping the mark is one line, but it would have split a set whose members all have the same marked file, at the first step of its
upgrade. So the greeting carries the set version, and the mark is dropped only between members that both drop it. A rolling upgrade
from 0.3.1 with a marked key on all three members kept its majority.
