# The user's day, on release 0.6.0

## The questions that need more than one machine

1. Does a whole day keep every promise when five members each hold 50 million documents, more than their memory? Five such stores, a sixth for
   the replacement, a MongoDB source, an archive and a restore need over 100 GB of disk. The one machine had 60 GB, shared with other work.
2. Does a job of over an hour end, through kills, when each member has a throttled disk of its own? The one machine has one disk.

The smallest cluster for the first is six members, a source and a client. For the second it is five members and a client.
The rehearsal of the day and the fleet of 40 sets run as processes on one machine.
