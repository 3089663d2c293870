# Planted bugs and the black-box fault suite

A suite that has never failed proves little. Each bug below was planted alone in a copy of 264c66c,
and met one sweep (`tests/faults/run.py --seed 1`, five members), which is what `make test` runs.

| Bug | Plant | Caught | By |
|---|---|---|---|
| A retry applied twice | `Recall` in `write/sessions/sessions.cc` takes an equal transaction number for an older one | Yes | 145 repeats with another reply or a token twice in a list; 4,269 answers that no state gives |
| A leader read with no quorum round | `Replica::LeaderRead` answers at once if the member believes that it leads | Yes | 95 stale leader reads, some by their contents alone; 29 wrong positions |
| A dropped side-buffer delete | `Batch::Route` buffers only puts | Yes, within 27 s | 7 failed validations, 5 wrong answers, and 25 corruption errors, which end the run |

`tests/faults/test_check.py` does the same to the checker: it doctors a small history for each rule.

## What the plants changed

**The stale leader was nearly missed.** The first sweep found 4 stale reads, all by `operationTime`
and none by contents. It paused the leader, let the others elect a successor, and cut the old one off
just before waking it. By then the new term was already waiting in its socket, so it stepped down at
once. It is now cut off as it is paused, and believes that it leads for a second after waking.

**Drains were rarely hit.** A drain lasts only as long as the writes made during the merge, often
less than one poll. With 20,000 documents, six minutes left 36 pairs of fault and drain at zero. The
merge before a wanted drain now runs slowly too.

**A dropped delete made a migrated member restart for ever**, since apply then met a document that the
store lacked. The suite waited five minutes for it. An error that no fault explains now ends the run.

## A wrong alarm

The first run reported falling progress. Two `listJobs` requests had overlapped, and the one sent
first was answered second. The checker now compares only samples that do not overlap.
