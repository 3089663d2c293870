# Collations

## The problem

Parse Server stopped at its first index, which has `{locale: "en_US", strength: 2}`. Mongoose hid the refusal of such an index, and then stored one email twice. Three things made collations costly here. Comparisons and keys took no context. Apply removes an index
entry by making its key again, so a library that changes its keys would strand entries. And a default collation changes which `_id`s are equal, while documents, the overlay, locks and the log all go by the key of `_id`.

## Decisions

**A collation is a pointer.** Each distinct one is made once and kept, and null is the simple one. The pointer travels with a command's variables, which already reached every parser. A filter's node gets it only if its operand holds a string, so `{_id: 5}`
keeps every fast path under any collation. The `bson` module is unchanged. The simple path gains a test of a pointer for each comparison or key, and a look in an empty map for each request.
A thread-local current collation would have touched fewer lines. It was not built: scans run on several threads, and a partial filter, a validator and a statement can have three collations within one write.

**A collated key is the plain key of a folded value**, in which each string is replaced by ICU's sort key. So sorting, merging, descending fields and the sizes of keys need nothing new. Such an index takes the path of one with dotted fields, which never rebuilds a value from a key.

**Documents stay keyed by the bytes of `_id`.** A collection with a default collation is created with a committed unique index named `_id_`. The usual claims keep it unique, the planner uses it like any other, and a member rebuilds it like any other. It costs one entry for each document.
The other option, keying the documents by the collated `_id`, saves that entry. It was not built, since a new ICU would then have to rewrite the documents before the log could be replayed, and would lose one of two that had become equal.

**A write by a collated `_id` needs no plan** (KB1041). A plan gave each statement a log entry of its own: 11,006 entries for the 11,002 statements of `test_writes_by_a_collated_id_share_log_entries`. The draft now tries the `_id` as it is spelt, and then asks who holds its key in `_id_`,
as a check of uniqueness does. A rival that adds another spelling claims that key, so the usual comparison of positions finds the conflict. A statement with some other collation than the collection's can match several documents, and still gets a plan.

**The version of the keys is local.** It is in each member's layout, and not in the replicated catalog, since members run different binaries during an upgrade. A store that is opened or installed drops the indexes whose version differs. All else existed: a member builds a committed index
that it lacks, does not use it meanwhile, and gives up leading if it is unique. The test patches the version in a copy of the binary. No test has two real ICUs.

**No `version` is listed.** The first plan was to list "57.1" and refuse any other. But conda-forge's MongoDB 7.0 lists "75.1", and refuses all others too. A dump without a version restores into both, and a dump holds no keys.

**A mirror lists the `_id`s of a collated collection**, as it does for one firm, and does not cut them into ranges. MongoDB's index on `_id` is in the order of its own ICU. A mirror that restarts during the copy therefore copies that collection again.

## What went wrong

**ICU's comparison can disagree with its keys.** A random test found it at once: with `alternate: "shifted"`, "·" compares below "·" followed by U+0902, and their keys are equal. An index would then change an answer. The comparison seems to skip the start that both strings share.
Collations whose weights depend on earlier characters (`shifted` and `backwards`) now compare by keys, unless both strings are ASCII.

**Keys from ICU alone missed twice MongoDB's speed** in a first run on busy cores: 1.6x for the first 20 by name, and 1.8x for `distinct` and for a build (commit a09288b). In the root order each ASCII character has fixed weights. So two tables, read off ICU's own keys,
now give the same bytes for short ASCII strings. They serve any case at strengths 1 and 2, and lower case at 3. A format of our own could serve more strings, but would have to be kept in order with ICU's for all the others.

## Measurements

From `tools/compare_collated.py`, at `{locale: "en", strength: 2}`. One member, a standalone MongoDB 7.0 and PyMongo shared two cores of a busy machine. Times are the median (worst) of three alternating runs, in ms.

| Request | Gain, 1,000 | Underway, 500,000 | MongoDB | Gain |
|---|--:|--:|--:|--:|
| count by an equality | 1.3x | 80.2 (95.4) | 421.8 (432.5) | 5.3x |
| count by $in of 50 | 1.2x | 181.8 (188.7) | 700.0 (707.4) | 3.9x |
| first 20 by name | 1.1x | 233.1 (234.0) | 907.7 (930.4) | 3.9x |
| sort all by name | 2.3x | 692.7 (709.0) | 5697.4 (5815.5) | 8.2x |
| group by city | 1.0x | 136.6 (136.6) | 985.9 (1026.0) | 7.2x |
| distinct cities | 1.1x | 124.8 (167.6) | 736.0 (738.9) | 5.9x |
| build a unique index | 1.5x | 401.6 (416.9) | 2381.0 (2411.7) | 5.9x |
| 500 reads by that index | 2.2x | 180.3 (229.5) | 406.8 (462.8) | 2.3x |
| 200 inserts under it | 1.1x | 223.7 (237.2) | 231.9 (265.6) | 1.0x |

The inserts wait for the disk, one at a time. Other locales, and mixed case at strength 3, get their keys from ICU, and were not timed.

The table for ASCII, on 200,000 documents, in ms of the member's processor time for two requests. Each figure is the median (worst) of five alternating runs. The later binary also has other changes to builds.

| Request | ICU alone (a09288b) | With the table |
|---|--:|--:|
| first 20 by name | 500 (510) | 320 (350) |
| group by city | 340 (380) | 210 (220) |
| build a unique index | 870 (980) | 510 (550) |

Requests without a collation show no change beyond the noise, which was about 10%. Before and after, in the same units: ten scans 260 and 270, ten sorts 640 and 610, ten groups 720 and 720.
4,000 reads by an index took 220 and 290 in a first series of five, and 420 and 390 in a second of eleven.

A `bulk_write` of 20,000 statements by a collated `_id` took these times in ms, in three alternating runs. One member, a standalone MongoDB and PyMongo shared four cores of a busy machine, with files in memory.

| Statement | Before | Without a plan (`8215691b`) | MongoDB |
|---|---|---|---|
| Upsert of a new `_id` | 7,812; 6,774; 7,741 | 440; 360; 422 | 426; 323; 392 |
| Update by another spelling | 7,166; 7,126; 5,347 | 355; 331; 308 | 387; 461; 380 |
| Replacement | 5,857; 8,461; 6,964 | 124; 172; 114 | 415; 398; 326 |
| Delete | 4,883; 7,302; 8,257 | 116; 112; 122 | 417; 315; 366 |

## Checks

`tests/differential/compare_collations.py` ran 45,000 random requests beside MongoDB. The first difference of each seed was of one of three kinds, none from collations: `nModified` of a `$push` that changes nothing, MongoDB's index bounds for `/^é*/`, and groups that tie in the script's own sort. The script now avoids them, and the same 150 seeds then gave no difference.

In one run of 30 s on three members, four clients upserted by rival spellings, while transactions changed the stored spelling 1,813 times and the leader was killed four times. Each of the 45,040 acknowledged writes was found once, and no two `_id`s were equal.
