# Text indexes

Programs that declare a text index stopped at start-up, or lost their search in silence. The aim was MongoDB 7.0's answers and scores, in an index that builds like any other.
The options below that lost were judged on paper, and none was built, so they have no figures.

## Where the score goes

| Option | Consequence |
|---|---|
| In the key, after the term | A term's entries are in order of score. A search of several terms must keep every match in a table to add up its scores |
| In the key, after a second copy of `_id` | The entries are in order of `_id`, and the store needs no change. Each entry is longer, and a new score is a delete and a put |
| **In the value** | The entries are in stored order. All of a document's entries had shared one value, so the store gained a part of the value that differs for each key |

So a search is a merge of one cursor for each term, in memory that does not grow with the matches. A limit stops it early, and a count reads no document. The best few
by score need only those few documents. Fields after the text would break that order if they were in the key, so they are in the value too, as BSON.

A negated word is also answered from the index, with one exception. A negation excludes a stop word with the same stem, as `-wills` does "will", and no index holds stop words.
Such a term is checked in the document.

## A member whose copy is late

Refusing a search there would fail requests after every build that commits on a majority, and stop writes by `$text` under a late leader. Instead, the meaning of `$text` follows from
the catalog's committed definition alone. A late member scans, and finds the same documents with the same scores in the same order. A write needs that test of a
single document anyway, for the entries that are logged and not yet applied.

## How a score travels

Stages pass plain BSON. A value beside the stream would have to be saved and restored by every stage that holds documents, including sorts that spill. The score is instead a last field,
whose name begins with U+FFFF. It is there only if the request mentions `$meta`. `$$ROOT`, `$jsonSchema` and the results leave it out, and a stage that reshapes puts it back.

## Agreement with MongoDB

These checks were model-run against MongoDB 7.0.34.

| Check | Differences |
|---|---|
| 12,000 random reads and writes over 80 random indexes, with scores compared exactly | None, once two words that hit the differences below had left the vocabulary |
| 1,540 characters within a word: Latin, Greek, Cyrillic, kana and Hangul | None |
| About 500 words of Snowball's vocabulary in each of 15 languages | 28 Hungarian, 6 Romanian and 3 French words |
| Lucene's stop words that MongoDB indexes | 129 of 230 Romanian, 117 of 209 Turkish, 26 of 159 Russian, and 1 to 7 in four other languages |

The two words were "James's", since "s" is a French stop word only here, and "ёлка", whose first letter only the newer Russian stemmer changes. The random cases also found a fault:
the French stemmer of Snowball 2.2 takes a capital H for a mark of its own, and so made "aus" of "Haus" in a case-sensitive search.

The stop words are in the source, since keys depend on them. An index's key version names them, Snowball's release and Unicode's.

## Speed

`tools/compare_searches.py` with 200,000 documents of about 20 words, in three runs. One member, a standalone MongoDB and the client shared two cores of a busy machine.

| Kind | MongoDB, ms | Underway, ms | Gain | Gain with 2,000 documents, in one run |
|---|--:|--:|--:|--:|
| Build | 12,000-14,500 | 2,610-3,230 | 4.5-4.6x | **0.69x** |
| Insert of 4,000 | 1,590-2,040 | 281-335 | 5.4-6.4x | 2.9x |
| A rare word | 1.0-1.1 | 0.66-0.74 | 1.4-1.5x | 1.4x |
| Best ten of a common word | 193-206 | 16-18 | 11-12x | 2.0x |
| Best ten of a phrase | 242-278 | 60-81 | 3.4-4.0x | 1.6x |
| Count | 109-115 | 16-18 | 6.4-7.0x | 2.1x |
| Count with a negation | 468-557 | 14-19 | 29-34x | 6.0x |
| Count with another condition | 88-123 | 29-39 | 3.0-3.3x | 1.9x |
| Update of the matches | 39-72 | 20-57 | **1.3-2.0x** | 1.1x |

Three quarters of a count is now RocksDB's iterator. Lists of many documents in one entry would remove that, but every write would then rewrite shared entries.
Each thread keeps the terms of 8,192 recent words. That cache was not measured by itself. A build reads whole documents, since column files hold only short values.
