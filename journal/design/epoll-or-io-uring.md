# epoll or io_uring

Over half of a network thread's time is in the kernel, in a `recv` and a `send` for each request. `88dc173` queues both on an io_uring,
so that a whole turn of the loop makes one system call. TLS connections stay on epoll there. `8d00d11` reverts it.

One member on 3 cores of an 8-core virtual machine (Linux 7.3), the generator on the other 5, over loopback. 300,000 invoices, 256
sessions, 12 s a run, the two builds in turn. Each row had a machine of its own.

| | epoll | io_uring |
|---|---|---|
| Peak, one write to five reads, operations/s | 52,300; 53,500; 51,700 | 58,500; 55,100; 53,200 |
| Peak, reads alone | 91,800; 98,100; 84,800 | 88,400; 122,700; 113,200 |
| At 30,000 operations/s: network threads, cores | 1.25; 1.25; 1.23 | 1.29; 1.27; 1.24 |
| The same: read p99, ms | 0.9; 1.9; 1.3 | 1.0; 3.2; 1.3 |

io_uring is 5% faster at the mixed peak, about 20% with reads alone, and no cheaper below saturation, where a turn holds few requests.
The kernel's time is in TCP itself and in waking threads, not in entering it.

epoll stays. Container runtimes commonly forbid io_uring and TLS needs the other path anyway, so it would be a second loop to keep and
test, for 5% on this workload.
