# Handing over without an error

A test steps leaders down and stops them under four PyMongo threads. About one run in a hundred, a write failed with
`NotWritablePrimary` and no retry label.

## The cause

The first guess was a connection opened while its member was recovering, which PyMongo never gives sessions. The error's
`topologyVersion` ruled that out: it came from a process that had never restarted.

PyMongo chooses the leader, takes a connection, and only then asks whether that server takes retryable writes. If its monitor has
heard of the handover in between, it sends the write without a transaction number and does not retry it.

## Options

| Option | Verdict |
|---|---|
| Forward such a write to the successor | Not built. It needs the user's identity and the reply to cross between members |
| Tell drivers later | The race moves with the news |
| Tell drivers first, and go on taking writes until they stop (`8d58a82`) | Chosen: 160 runs of 160 passed |

The price is a pause of 0.3 to 1 s in writes at a planned handover. A driver thread that stalls for longer can still see the error.
Handovers that a member decides on by itself give no notice.

## Stopping among parked writes

A leader stopped under large abandoned writes died of a stack overflow, in 6 runs of 25 on a busy machine. A write that waited for
room was retried without a look at its term. After the stop each wait failed at once, and the stopped pool ran the retry on the same
stack. Since `f32ae98` such a write ends with its term, and 60 runs of 60 passed. The cause was read from the code and the thread's
name; the core file gave no trace.
