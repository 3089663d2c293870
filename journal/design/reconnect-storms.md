# Surviving a storm of new connections

## The problem

After a failover every application server opens its pool again. 0.5.2 accepted all those connections, and its network threads took all their TLS
handshakes forward in turn. Once their total cost passed the clients' time-out, almost none ended in time, each client tried again, and requests
waited behind all of it (KB728).

## How it was measured

Three members with TLS and logins shared two cores of a busy Xeon at 2.1 GHz. A client on three other cores held the connections. It gave up on
one after 2 s, and tried again 0.5 s later. `underway bench` stayed connected at 2,000 checked operations a second, and the leader was killed.
Each row is one run.

| Handshakes | Connections | Back after | The connected client's p99 in each second, after the election |
|---|--:|---|---|
| On the network threads (0.5.2) | 3,999 | Never: 237 after 20 s | No answer |
| In a pool, oldest first, nice 5 (`4f46f43`) | 3,999 | 19 s | 3 to 10 ms |
| Newest first, nice 0 | 3,999 | 15 s | 5 to 14 ms |
| **Newest first, nice 5** | 3,999 | 17 s | 3 to 10 ms |
| Newest first, nice 10 | 3,999 | 15 s | 2 to 7 ms |
| Newest first, nice 5 | 15,999 | 64 s, at an even 250 a second | 3 to 12 ms, but for eight seconds of 14 to 75 |

The last row needed a build with a higher limit on connections, because that machine allows 20,000 open files.

## The decisions

- **Handshakes have a pool**, with a thread for each core, and one whose client has left is dropped unserved. That ends the collapse.
- **The furthest on go first, then the newest.** With the oldest first, progress was uneven and up to a fifth slower. The newest alone would not
  do, since the cheap last step of a handshake would wait behind the dear first steps of all later ones.
- **The pool runs at nice 5.** Nice 10 gave a slightly better tail, but leaves newcomers a tenth of a core that something else keeps full.
- **A thread of its own accepts**, and tells members from clients, so that an election never waits for a storm.

## What a connection costs

One member; the growth of its resident memory and its processor time, over 6,000 plain or 3,000 TLS connections that each log in and read once.

| | Plain, KB | Plain, µs | TLS, KB | TLS, µs |
|---|--:|--:|--:|--:|
| 0.5.2 | 38 | 103 | 103 | 5,200 |
| With the pool | 39 | 113 | 102 | 5,400 |
| And no buffers while idle, ours or OpenSSL's | 2.7 | 105 | 22 | 5,400 |

A connection's first buffer is 1 KB, so a driver's monitor, which always has a request waiting, stays small too.

The handshake did not get cheaper. 83% of its time is in libcrypto, because that machine's OpenSSL settings prefer P-384, of which one operation
takes 1.5 ms there against 0.06 for X25519. Those settings were left in force, so X25519 was not measured on a member.

## Not done

- **Choosing a cheaper curve in the member** would override the system's policy, which is the operator's.
- **`speculativeAuthenticate`** would save one round trip of five. The whole login is under 2% of the time above.
- **Session tickets** would need keys that all members share and rotate, and drivers that resume sessions.
