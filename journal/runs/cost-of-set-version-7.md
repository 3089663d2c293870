# What set version 7 and the fixes beside it cost

`tools/peak.py` ran five members of 4 cores with 4 million invoices in memory, flat out for 12 s, on a 32-core machine. One generator drove 0.5.2 and `79f2727`
in turn. Every answer and audit was right.

| Turn | 0.5.2: thousands a second; µs each; cores stolen | `79f2727` |
|---|---|---|
| 1 | 342; 51.4; 0.03 | 286; 62.5; 0.4 |
| 2 | 374; 47.2; 0.01 | 337; 52.7; 0.05 |
| 3 | 245; 62.5; 4.9 | 216; 72.4; 6.3 |
| 4 | 311; 57.6; 1.4 | 282; 60.0; 2.2 |

The peak is 9 to 16% lower in every turn, and 10% in the only quiet one. The budget for the new log was 3%, so it is **missed**, unless the other fixes
account for most of this. [The history](../design/keeping-old-log.md#what-it-costs) is perhaps a third of it. Describing an update took 3.5% of a profile of bulk
updates on one member. On the network threads, [reads took the same instructions and writes 9% more](../design/cheaper-requests.md).
