# A million simulator seeds

`nice -n 19 build/simulate --seeds 1000000 --threads 8` at commit c25bba6, on a shared AMD EPYC
machine. Each of the sizes 3, 5, 6 and 7 had a quarter of the seeds. A fifth of the last three were
founded with one to three members and grew. 20,000 seeds ran twice to check replay. A change to
`raft`, `catalog`, `coordinator` or the simulator changes what each seed does, and so the digest.

```text
fault \ phase           idle    queued      scan     merge     drain   verdict   waiting   migrate
message loss        62710455   2515270   5404609   3583355   2740652   3862429  12812172    570828
message delay       45455309   2236750   4845192   3168882   2414070   3583721  11215521    523455
reordering         118421076   6652880  12935893   9346708   7670075  14727823  41734320   2082943
partition            4826579    155425    330006    217203    166334    207592   1030850     20006
one-way partition    4280878     66513    155318    124498    106462    116525    773934     14053
pause                4205645     77631    180848    144670    121544    137625    789363     17167
disk stall           4203721     77442    178761    141581    120385    140217    813868     17028
crash                5887655     98961    236859    187738    159221    179485   1038152     21970
power loss           4344125     67419    160334    128360    108576    115734    749850     14076
power cut of all      794800     12325     29035     23163     19752     20415    131965      2463
unsynced lost         289170     25760     52956     33213     24662     32650     92495      4746
old disk             1470938     54153    121746     85578     65920     79435    255077     12273
damaged log          1311251     43619     99707     69387     52667     65186    216661      9784
empty disk           1503067     52928    115544     79274     59752     74360    214217     11776
past retention       2198859     43163    106548    105492     92928    168296    625297     25302
handover              366744     49265    118055     74126     53205     85461    186639      7128
membership            549813     89626    208342    122747     84063    128186    233833     11916

writes acknowledged                                 53497870
leader reads on the leader                          44859039
leader reads through a follower                      7407163
session reads                                       27194494
answers that used a new index                       14542810
answers while a committed index was unfinished        438551
writes refused as duplicates                          605756
builds committed                                      870329
unique builds committed                               657611
builds aborted for duplicates                         144001
builds resumed from a checkpoint                     3096882
migrations committed                                  538077
elections won                                        4716881
elections won by an unverified member                1747178
stale disks verified                                 2650365
restarts under a crash mark                          2307910
voters added                                          881508
voters removed                                        425234
sets founded from a backup                            100133
disks restored from before the set grew               124651

1000000 seeds from 1: 0 failed, digest c2e4da83a4af40b7, 782.5 s
```

| Earlier run | Result |
|---|---|
| d204266 | Stopped at a deadlock: see `consensus.md` |
| a05226d | 0 failed |
| 8c2bd3c, after the election fix of e67f1e4 | 0 failed |

Those runs never let more disks be stale than a minority of the founding set, so they could not find
the hole that `consensus.md` describes under "A backup from before the set grew".
