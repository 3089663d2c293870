# MongoDB's block stops the mirror's own login

## The problem

The mirror logs in with `root`, which passes MongoDB's block. An application that shared the login went on writing to the source after `finish`, and those writes were lost
([KB1194](../bugs/kb1194-users-who-pass-mongodbs-block.md)). The way back must still write through that block.

## The options

| Option | Outcome |
|---|---|
| Look for other clients under the login | Built first. It cannot see one that is not connected |
| Work as a user of the mirror's own, and ask for consent for the given login | Not built. Every move with logins would need the flag, and the writes would still be lost |
| Take the bypass from the login, and give it back when a way back begins | Not built. The manual advises starting the way back at once |
| Take it, and go back as a user of the mirror's own | Not built. A session belongs to its user, so all processes would need one user's password to fence each other. That is a second administrator, whose password must be stored or derived |
| Exchange `root` for a role that passes only on request | Chosen |

MongoDB lets a request say `mayBypassWriteBlocking` if its user has the right `internal`, which `root` lacks. The mirror already said so to sets without logins. The stand-in role has root's rights, with `internal` for
`bypassWriteBlockingMode`. On 7.0.34 a plain insert under it got error 371, and the same insert with that field passed. `root` is refused if it sends the field, so a link asks with a `ping` before each write.

## What keeps it safe

- The exchange comes between the block's reservation and the block. It writes a new mark into the user's document. Root comes back by compare-and-set on that mark, and only if the set had no hold after the mark was read.
  So a return that is held up in the network cannot undo a later finish.
- The block waits until the exchange holds on every member and for every running request. The first version wrongly took a majority's word for that
  ([KB1675](../bugs/kb1675-running-write-kept-root.md), [KB1676](../bugs/kb1676-lagging-member-kept-root.md)).
- A kill or a lift by hand can leave the stand-in in place. It has all of root's other rights, and the next lift by a mirror ends it.
- The user also gets `userAdminAnyDatabase`, so that dropping the custom role locks nobody out. The mirror never drops that role, since MongoDB would take it from a user that another mirror had just given it to.
- The mirror lists users as they would be with `root`, so the stand-in never travels to another set. A dump of MongoDB's users does hold it, as a custom role.

`test_shared_login.py` covers the way back, a lift by hand, a failed finish and a late return. Only MongoDB 7.0.34 was tried.
