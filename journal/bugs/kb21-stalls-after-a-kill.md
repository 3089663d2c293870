# KB21: stalls every other second after a leader's kill

**Found by** the project's own [run on five machines](../design/foreground-speed.md#five-machines-after-the-redesign), once. It had 90,000 operations a second, tunnels between the machines, and no
cap on its disks. Write p99 rose to about 300 ms every other second for 16 s. No request failed.

**Not reproduced, and open.** Five members had a core each, on one machine that was busy with other work. The leader was killed 0.6 s into an index build under `underway bench --balance
--sessions 4096 --multiplex 500`, and started again. One run each, with no wrong answer and no failed request:

| | Operations a second; invoices | Down for | Write p99 after the kill |
|---|---|---|---|
| 0.4.1 | 30,000; 1 million | No time | Up to 1.9 s for 4 s, and 105 ms at a later handover |
| 0.5.0 | The same | No time | Up to 0.7 s for 2 s, and 0.5 s at a later handover |
| 0.5.0 | 20,000; 1 million | No time | Up to 0.6 s for 2 s, and 0.5 s at a later handover |
| 0.4.1 | 24,000; 300,000. Disks of 30 MiB/s, and 6 MB/s for each connection between members | 10 s | Up to 0.3 s for 2 s, then at most 42 ms |
| 0.5.0 | The same | 10 s | Up to 0.4 s for 2 s, then at most 31 ms |
| 0.5.0 | 60,000; 2 million | 1 s | Up to 2.5 s in spells of up to 30 s. The cores were short, so it shows nothing |

Each handover was that of a leader which lacked the committed index. After 10 s down, read p99 was 0.3 to 0.4 s in one second, about 14 s after the restart. No run showed a period.

**Read without a find:** the probes and the window in `raft/peer.cc`, the leader's reads of its log, the health of a member that catches up, and the generator's choice of links. No
constant of 2 s in that run's source suggested a cause.

**Not tried:** that run's rate, and one uplink that all of a leader's connections share, which a member that catches up could fill.

**Test.** None, since nothing shows it.
