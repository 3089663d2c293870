# Changing a fleet

## The problem

A model-run review used five sets as their operator would. A bad index took the canary's median from 3 to 25 ms, went to every set, and exited with 0. A closed laptop ended a
roll-out in silence. A set without its unique index was "healthy". One command took uniqueness from every set, and another expired every invoice.

## One function decides

`fleet/changes.h` turns a wanted and a present schema into changes. `fleet/rollout.h` turns every set's state into every set's next step. Neither does I/O, and
`tests/unit/fleet/rollout_test.cc` runs both against model sets that are interrupted between any two acts and go out of reach. The older commands state their wish in the
same terms, and only bring the code with which they work on one set.

| Question | Chosen | Not chosen |
|---|---|---|
| Where is the state? | The file and the sets | A coordinator or a state file, which a closed laptop takes with it |
| Is the schema all that a set must tell? | No. A set records its *trial*: its earlier schema and traffic | With the schema alone, a canary that was interrupted in its soak looks proven, and the next run starts the wave |
| What has the canary proved? | Its own goals, in this run only | "The first set is done" proves nothing if only the fifth set lacks the change. A record of past proofs would save one serial step after an interruption, and go stale |
| Waves or a window? | Up to `--parallel` sets on trial, each with its own soak | Strict waves bound the same risk, and wait for each wave's straggler |
| Where is a stop kept? | In the harmed set and in the canary | In the harmed set alone, a later run passes it whenever that set is out of reach |
| Two runs at once? | The later one takes over a set's trial, and the earlier one fails there | A lock needs a lease, and would keep the way back waiting for a dead run |
| An extra collection? | No difference | It is never dropped, so the previous file could never be reached again |

## The brake

The first idea was the review's: stop if the p99 doubles. Sixteen busy loops beside a member, begun once a good index was built, raised a median or a p99 by 2.4 to 23 times in
all 16 runs at 3,000 requests a second or more. That rule would have stopped every one. A set that has not been changed is no control either, since a neighbour is on one machine.

So slowness counts only if the set's own work for each request explains it. With that, none of those 16 runs stopped, nor any of 8 at 50 requests a second
(`tools/fleet_costs.py noise`; half of them ran before the last change below).

Three first versions were wrong:

- **Processor time was too blunt for writes.** An index on an array of 1,500 elements passed on a lightly loaded set of three. The allowance for a member's idle work,
  0.12 cores, hid it. That allowance now shrinks to 0.02 unless requests have become fewer, and members count the keys that they write. The same change then stopped in 6 s: the median write
  went from 1.3 to 9.2 ms, and a write stored 4,518 keys instead of 18.
- **Slices were measured in time.** Quick writes can fill one in which no slow read ends. A slice now waits for three of each kind that the baseline had.
- **The tools' own requests looked like traffic.** One `fleet status` made an idle set wait 40 s for a baseline. A baseline now ends when the set falls silent.

What it still misses: harm that raises latency with less than twice the work, on a member that keeps spare cores; a report that does not run during the soak; and anything
between a build's commit and the end of the set's last job. What it takes for harm: a new heavy workload that begins with the soak. `--try-again` is for that.

## The estimates

Room comes from the functions by which a member admits the job. Time is a model of rows and bytes, or a multiple of the survey's own scan if that is longer, so it is a wide
range. One member on two busy cores with its files in memory, one run each (`tools/fleet_costs.py estimates`):

| Change | 2 million of 200 B: said | Took | 600,000 of 1 KB: said | Took |
|---|--:|--:|--:|--:|
| Plain index | 0.1-4.3 s, 80 MiB | 0.5 s, 23 MiB | 0-2.7 s, 23 MiB | 0.2 s, 6 MiB |
| Unique index | 0.1-4.5 s, 74 MiB | 0.6 s, 28 MiB | 0-2.9 s, 22 MiB | 0.2 s, 8 MiB |
| To format 2 | 1.3-38 s, 688 MiB | 6.4 s, 711 MiB | 0.8-25 s, 772 MiB | 4.1 s, 868 MiB |
| Back to format 1 | 1.1-33 s, 620 MiB | 5.2 s, 621 MiB | 0.7-23 s, 726 MiB | 4.0 s, 831 MiB |
| Update of all | 1.8-202 s | 26 s | 0.5-62 s | 11 s |
| Delete of all | 1.8-202 s | 34 s | 0.5-62 s | 10 s |

Every time is in its range. A build's room is three times too high, since the member counts keys before compression and held these runs in memory. A migration with room to spare
took up to 15% more than it needs to begin. Nothing was checked at full size, under a peak or on a capped disk. A migration at full size has taken 18 times its limit under load, and
the range allows 10, so it can fall outside. The next step is to feed the range from the member's own recent timesheets.

## The overhead

Forty sets of one member shared two busy cores, with 50,000 documents each. One canary went first, and then one wave, without a soak. The overhead is all of the command's time
beyond the canary's job and the wave's longest job (`tools/fleet_costs.py overhead --sets 40`).

| Jobs | `fleet index create` | `fleet apply` |
|---|--:|--:|
| Limited to 5 s each, as if each set had its own machine (three runs) | 3.3, 4.1 and 4.5% | 8.0, 8.8 and 13.2% |
| Not limited: 1.2 to 3.2 s in all (two runs) | 24 and 28% | 59 and 60% |

About 0.4 s is fixed. The rest of `apply`'s is its search for obstacles, which reads every set once, all at the same time. That was a whole sort at first, and cost as much as the
build. For a plain index it now only skips through the columns, and takes a quarter to two thirds of the build's processor time (4 million documents, three runs). A unique index
still needs the sort. So if all sets go in one wave, the survey alone is well over a tenth of the jobs' time. With four at a time, forty sets take eleven jobs' time, and
the same survey is 2 to 9% of that by arithmetic. Column files could spare the plain case altogether, if each said whether a column holds any array.
