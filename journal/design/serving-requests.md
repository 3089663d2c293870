# Serving requests

## The problem

A member must answer 70,000 requests a second on a few cores that it shares with apply and builds. Drivers send one request at a time on
each of hundreds of connections, and most requests are a read of one document, which costs less than the system calls around it. So the
cost is in system calls and thread switches. Most follower reads also wait briefly for the log, and every write waits for a majority.

## Options

| Option | Outcome |
|---|---|
| A thread for each connection | Rejected on paper: two switches a request, and a stack for each waiting `hello` |
| Network threads that hand every request to a pool | Rejected on paper: two wake-ups for 4 µs of work |
| Asio's sockets | Not measured. Its portable interface offers a read that tries at once, or a wait that re-arms the socket; either is a third system call |
| One edge-triggered epoll loop on each network thread, which runs short requests itself | Built |

A short read tells that the socket is empty, so a request costs one `recv`, one `send` and a share of one `epoll_wait` (`strace -c` counted
20,073, 20,073 and 356). A waiting request
is a callback, and results posted to a busy loop need no wake-up.

At 3a9dc57, one member with three network threads answered 110,000 to 150,000 reads a second (`bench --write-share 0`, 200,000 invoices)
on a machine with a load average near 40. Of its time 53% was in the kernel, 30% in the query and the store, and 3% in parsing the
message. That left nothing worth tuning in this layer.

## Several requests on one connection

On virtual machines the system calls, wake-ups and packets of one request at a time were the limit, so a proxy should be able to share a
connection. Running its requests in turn would not do: each write would wait for the last one's commit.

| Option | Outcome |
|---|---|
| Overlap any requests that arrive together | Rejected on paper: MongoDB runs them in turn, so a client may rely on a read seeing the write before it |
| Overlap them, but reply in order | Rejected on paper: the same, and one slow request holds up every reply |
| Overlap reads and writes after `{multiplex: true}`, and reply in any order | Built (`4eee561`). Five members of 5 cores: 369,000 operations a second against 286,000, medians of three runs in which the generator was near its limit without it |

A connection stays on one thread, which is full at about 35,000 reads a second on those machines, so a proxy needs several to each member.

## Long requests run twice

Whether a query is long shows only when it runs. So it starts on the network thread with a budget, throws past it, and starts again in a
pool. The wasted work is bounded by the budget, and no stage has to be able to suspend. A `getMore` cannot start again, so it always
runs in the pool.

## What failed

- **The budget counted only documents.** A backtracking `$regex` over 200 documents of 23 bytes held a network thread for 19 s under
  `maxTimeMS: 50`, a `$expr` for 11 s, and an update pipeline for 7 s. Now expressions, regular expressions and large documents charge
  the thread's current operation by their work. The same requests end in 0.05 to 0.15 s (1bebffe).
- **A stopping leader cost drivers their retry.** It answered "shutting down" with an unchanged topology version, which a driver takes
  for old news: it retried on the same member, and the application saw the error. A member now withdraws from `hello` before it refuses
  anything, and every retryable error looks at the replica afresh (269ca8b).
- **Errors quoted what the client sent.** One byte that was not UTF-8 made PyMongo refuse the whole reply, and a collection with such a
  name would have broken every listing. A test that damages commands at random found the second.
- **A wrong assumption in the client tests.** The Mongoose scenario failed in about one run of five, on an insert that the driver never
  retried. Version 7.10 of the Node.js driver leaves the retry label off a network error once its monitor has already seen the member
  die. The same script met that in 2 of 24 kills of MongoDB 7.0.34. The scenarios now check whether such a write took effect, and still
  fail on any other error, and on any write that is lost or repeated.
