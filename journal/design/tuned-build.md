# A build that is guided by a profile

## The problem

At the peak on five machines of 8 cores, the leader's profile is flat. Its network threads take 2.8 cores: 23% sends replies, 22% finds documents in tables, 9% reads them from the kernel's cache or starts the disk, and 15% evaluates
writes. No function of ours has over 3%. Compactions take 0.6 to 1.0 cores more, and Debian's RocksDB checks its assertions for every key there. So what is left must be gained everywhere at once.

## Options

| Option | Outcome |
|---|---|
| Overlap the misses of a lookup's filters and indexes | Not built. By the profile it would save 2 to 3% of the network threads |
| Four times the cache (`--cache-mb 1400`) | One run. Followers' requests took the same 2.8 cores, and read the disk 40% more often, since the kernel's cache shrank |
| Four network threads in place of six | One run. They ran as long, waited for 1.1 cores in place of 2.9, and served 59,000 writes a second against 57,000 |
| Pin the six to cores of their own | By hand on the leader, in six turns of 3 s each: about 8% more writes where the host withheld as much. [One machine showed the opposite](one-scheduler.md) |
| **Compile Underway and RocksDB together, by a profile** | `make tuned`. A prototype gained 12% |

`tools/tuned-build.sh` builds for any x86-64 processor, where the prototype needed AVX2. It trains on the main job with a small cache, and on `underway bench --queries`.

## Measured

Its gain has not been measured yet.
