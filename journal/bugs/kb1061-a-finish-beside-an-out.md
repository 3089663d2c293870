# KB1061: a mirror's finish beside a running `$out`

A `$out` fills a temporary collection, which the mirror copied like any other. The pause failed the `$out`, which then dropped that collection in spite of the block.
If the mirror saw the drop, it took it for a forbidden write and failed the finish. If not, the target kept the partial collection.

| Option | Outcome |
|---|---|
| Wait for a `$out` as for a job | Not built for whole databases: reports that follow each other would hold a finish off for good, or fail it by beginning just then |
| Never copy the temporary collection | Not built for whole databases: a rename just before the pause would put the whole copy into the pause |
| Copy it, and count it as gone once the pause has begun | Chosen. The block refuses its rename, so it can never become data. Its drop, and a build on it, no longer count as writes |

One firm's block refuses no rename, and such a move can follow none. So it does both of the first two.

**Tests.** Those with `out` in their names in `mirrors/test_pause.py`.
