# Open bugs for which no fix has been tried

The README's known issues describe each. A bug gets a file of its own with its first attempt.

| Id | Found by | What is known of the cause |
|---|---|---|
| KB6, KB7 | The project's own runs | In a bulk load a leader takes its full memtables for a stuck disk. It now logs why it yields. A member killed with 80 tables in level 0 must compact them first |
| KB12 | The project's own runs | A copy takes the log uncompressed over a link on which replication is compressed, and yields to its source's requests |
| KB18, KB19, KB21 | The project's own runs | Not reproduced since |
| KB20 | The project's own runs | Five separate figures. `job/progress.cc` has no term for the comparison |
| KB22, KB24 | The project's own reading and differential tests | See `rocksdb-version.md` and `differential-testing.md` |
| KB125 | An independent, model-run check of the operator's tools | Installing a copy renames and links files across `log/`, `store/` and their parent |
| KB127 | The same | A member's `--members` reaches the configuration only at the next change, so a dead one is judged by an old list |
| KB128 | The same | A set may not have eight members, even for a moment |
| KB140 | An independent, model-run check of the core | A follower takes entries that it has not applied for as long as its disk has room |
| KB171 | An independent, model-run check of the fixes to elections and jobs | It is the rest of KB112: only a removal is checked for unique indexes, not a promotion or an emptied disk |
