# Asking for the time

**Problem.** Dates and expiry went by the clocks that members gossip. A gossiped reading may have waited out a pause, and its clock may since have been stepped or shut down.
A dozen patches each guessed at one such case, and each model-run check of them found another gap. In release 0.6.1 [seven were open](../bugs/kb1900-remembered-clock-readings.md), and most let a TTL index delete fresh documents.

**The rule.** Whatever needs the time uses only the readings of one round that began after it asked. A right clock's reading then lies between the request and its reply, whatever paused or froze.
A date is the majority-th earliest reading, and expiry takes the majority-th latest. Each of those majorities holds a right clock unless a majority are wrong.

**Options.** These were compared on paper, and only the chosen ones were built.

| Question | Option | Verdict |
|---|---|---|
| What carries the readings | A field of `HeartbeatReply`, in the rounds of leader reads | A leader read with `$$NOW` would save a round trip. But every heartbeat would read a clock, a follower would need two hops and a leader, and a round of reads cannot wait for the rest when clocks disagree |
| | An interval that round trips keep fresh, and that lapses | No request waits. But it lapses by the steady clock, which misses a freeze, so KB1844 stays |
| | **A question of its own, which any member puts to the voters** | Chosen. It is one small state machine apart from consensus. Release 0.6.1 skips its topics, so it works as soon as a majority is upgraded |
| Who asks | Every request that a scan of its bytes suspects | It misses views and validators, and reads would pay for the scan |
| | Whoever meets `$$NOW` or `$currentDate`, by waiting in a pool | It misses nothing, but each such write would leave its network thread's lane |
| | **Both** | Chosen. `Operation::Time` is the only source of dates, and asks at first need. A short request that meets the need waits without a thread, and runs again. An update is scanned first, which only saves time |
| Which clock gives the date | The round's own figure | Two rounds hear different majorities, so one leader's dates could fall by the clocks' skew |
| | **The member's own, within half a second of that figure** | Chosen, as before. `$currentDate` goes on by the steady clock during a request, and a job asks again for each batch |

**When a majority disagrees,** the round waits up to a second for the rest. It does not wait for a voter that has been silent for a second, or each date beside a dead member and a wrong clock would take that long.
The first draft passed over only a voter that had been waited for in vain. The simulator showed that clocks at the edge of the tolerance then end each wait just too soon to teach it anything, and so every round waits.

**What went.** `PassedMillis`, `BackedMillis` and the three fields of each reading that they needed, and the hold on all writes after a leap of the leader's clock.

**What stays.** The log's stamps still go by gossip, with its handling of falls and leaps, since a round before each entry would cost every write a round trip. A stamp can be marked late, and a restore refuses such times.
A first plan also deleted the readings from before a fall. But `MayBeLate` needs them to mark the stamps that follow a pause. A member that has gone silent no longer raises the ceiling on stamps, which is how KB1901 moved cluster times too.

**The price.** A date needs a majority within reach. It is late while that majority needs a fast clock, and expiry is late while it needs a slow one. The readings are the same in both cases, so no rule ends KB748: release 0.6.1
went on beside a slow clock only by trusting dead members. KB1822 is in the stamps, and so is untouched. It needs hysteresis at two edges, in `Bounded` and in `MayBeLate`.

**The cost** is about 0.3 ms a request. These are medians of 500 requests from one client, with five members on three cores of a busy machine. The releases took turns three times, and the first turn was lost to noise from the disk.

| Milliseconds | 0.6.1 | With rounds |
|---|--:|--:|
| An update with `$inc` | 2.46, 2.00 | 2.42, 2.20 |
| The same with `$currentDate` | 2.33, 2.01 | 2.65, 2.52 |
| A leader read | 0.51, 0.53 | 0.51, 0.53 |
| One with `$$NOW` | 0.35, 0.38 | 0.65, 0.65 |

Throughput with many clients was not measured.

**During the upgrade** a date cannot wait for answers that members of 0.6.1 never give. Until a majority can answer, it is the later of the member's own clock and the gossiped median, and nothing expires.
A model-run check found two faults of that spell (KB1960). With two of three upgraded and one of them hung, each date waited 3 s for a guess, and now waits 1 s. And one fast upgraded clock made the other's dates late, so the guess now also decides between answers that disagree.

**The simulator** passed 30,000 seeds. To see that it can fail, five errors were planted, and each ran 500 seeds.

| Planted error | Seeds that failed |
|---|--:|
| An answer counts for later rounds too | 142 |
| Ids begin at 0 in each run | 5 |
| A date is the majority-th latest reading | 372 |
| Expiry takes the majority-th earliest | 374 |
| A majority that disagrees does not wait | 98 |
