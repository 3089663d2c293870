# Saying where a job's time goes

## The problem

At full size, one member of 0.6.1 took nine times as long as the median one, with three cores idle, and nothing in the product said why. Finding out took a sampler on every machine.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| What is measured | Each task's own account of its thread: computing, waiting for a core, on the disk, and each kind of hold | Sampling threads from outside, on paper: it cannot tell one hold from another, nor one job from another |
| The unit | Elapsed seconds. Each half second is divided as the job's threads spent theirs, and what no thread covers is `other` | Seconds of threads, on paper: eight workers then outweigh a flush that all of them wait for |
| The limit | The same work on every spare core, at the disk's allowed rate | A fixed cost for each document, on paper: it holds only on the hardware where it was measured. So the product's limit does not show needless work, and the table of `main_job.py` does |
| Where it is kept | A second section of the file of progress figures, which is never synced. Release 0.6.1 reads the first section and ignores the rest | The checkpoint, on paper: it is gone when the job ends |
| Why the last was last | The activity on which it spent the most beyond the median member | |

## What it showed at once

In its first run at full size, a member of the median kind spent three fifths of a build waiting for a core, while over a core stood idle. Holds for the disk were under 4% on every member. The last member, at seven times the
median, had lost 22 of its extra 42 s in waiting for a core, on a host that withheld 3.6 of its 8.

## What is left

A rate limit is not measured apart, so it is named only as the likely cause of `other`. Under a quota, the idle cores are the machine's and not the group's, so the limit is too low.
