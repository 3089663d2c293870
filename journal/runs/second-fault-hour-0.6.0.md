# A second hour of faults, and five checks of clients' records

These checks were model-run on `98d2e44c`. The only later change to the source is `a326288a`, which takes back the cheaper unique key check. They were not repeated after it.

An hour of the fault suite passed, with seed 9303.

Four of five checks of clients' records passed, with 776,000 requests and 290 faults in all.

The other check, on small disks, reported no loss or wrong answer but **failed P8**. Writes stopped three times, for 6, 80 and 84 s, and 16,087 writes were refused for
lack of disk space (error 14031). One `member add` failed. It is not known whether the load simply outgrew those disks or the members kept space that they should have freed.
