# A million simulator seeds

`nice -n 19 build/simulate --seeds 1000000 --threads 8` at commit a05226d, on a shared AMD EPYC
machine. Each of the sizes 3, 5, 6 and 7 had a quarter of the seeds, and 20,000 of them ran twice to
check replay. An earlier attempt, at d204266, found a deadlock: see `consensus.md`. A change to
`raft`, `catalog`, `coordinator` or the simulator changes what each seed does, and so the digest.

```text
fault \ phase           idle    queued      scan     merge     drain   verdict   waiting   migrate
message loss        65748898   2524451   5542860   3658879   2778335   3728744  12874623    553337
message delay       47519630   2318994   5104235   3326289   2522147   3563887  11646922    519278
reordering         125355750   6789079  13451511   9700592   7931577  14601766  43187780   2065127
partition            4754038    144168    315032    207951    158756    190260   1001672     17428
one-way partition    4223117     61606    148312    120515    102129    107221    758786     13125
pause                4140311     71771    173600    139416    116814    126178    767983     16055
disk stall           4145454     71311    170104    135947    114955    129404    783876     15851
crash                5778481     92119    225368    180559    153099    165748   1009485     20400
power loss           4269682     62867    153471    123916    105550    107761    730557     12903
power cut of all      780770     11249     27577     22248     18864     19102    127854      2352
unsynced lost         287774     21226     43982     28935     21781     28572     87487      4197
old disk             1597933     57327    131288     92047     70727     81680    277405     12639
damaged log          1413312     45131    105599     73340     55493     65853    231472      9810
empty disk           1628167     55781    124413     84836     64280     76205    231822     12045
past retention       2087215     43316    108147    107464     95106    164542    642989     24563
handover              366343     47481    114319     72231     51695     81283    180192      6717
membership            439618     61992    144860     90805     65170    110386    204175      9133

writes acknowledged                                 51537246
leader reads on the leader                          43250102
leader reads through a follower                      7867074
session reads                                       28065675
answers that used a new index                       14215496
answers while a committed index was unfinished        442481
writes refused as duplicates                          585455
builds committed                                      839758
unique builds committed                               634896
builds aborted for duplicates                         137789
builds resumed from a checkpoint                     2927377
migrations committed                                  514813
elections won                                        4579081
elections won by an unverified member                1690477
stale disks verified                                 2844843
restarts under a crash mark                          2041772
voters added                                          524804
voters removed                                        505201
sets founded from a backup                             99657

1000000 seeds from 1: 0 failed, digest 638ba53d8a6f0798, 497.6 s
```

After the election fix of e67f1e4, the same seeds ran again at 8c2bd3c, on 12 threads:

```text
1000000 seeds from 1: 0 failed, digest 307c31982ff76636, 467.0 s
```
