# Dense blocks

**Decision.** Values stay whole BSON, and a table codes each block of documents by its fields. There is no dictionary, and no document is encoded only once.
[The manual](../../docs/formats.md#dense-blocks) has the format. All checks here are model-run.

## The problem

LZ4 left 0.74 of a 1 KB invoice and 0.57 of a small one, and every compaction writes those bytes again. A trial had coded single invoices in 0.48, with numbered
fields and a fixed Huffman code. The plan was to store documents in that form, so that compactions and migrations could move them without unpacking and packing.

**The guess that this was a third of their time was wrong.** These are LZ4's shares, both ways, in one profile each of a member that loaded, took writes and migrated.

| | Flushes | Compactions | A migration's workers |
|---|--:|--:|--:|
| Invoices of 200 bytes | 10% | 10% | 13% |
| Invoices of 1 KB | 12% | 15% | 17% |

Column files need every document's fields at every compaction, so a compact value would be decoded there all the same. That leaves a tenth or less to gain.

## The options

| Option | For | Against |
|---|---|---|
| Each document alone, against a store's dictionary | A read decodes one document | No differences between neighbours, which are most of the gain on small documents. Keys and tags stay as they are. Every reader, fold and column writer decodes. A lost dictionary loses everything, so copies, backups, archives and salvage must all know it. It was not built beyond the trial |
| zstd, with or without a dictionary for each table | Little code, and the best on long repeats | Three to five times the time to code, at every compaction |
| **A block by its fields, with its names and its code inside** | As small as zstd with a dictionary, near LZ4's time to code, and nothing outside the table changes | Each block spells its names. A read decodes the whole block, at five times LZ4's time |

`blocks_bench` gave these, for blocks of 4 KB on one core of a busy machine. Each cell has the share that is left, then the least µs of five rounds to code a block and to decode it.
The dictionary has 16 KB, and was trained on an eighth of the same blocks. The last two rows are real text: this project's commits, and a Debian system's list of packages.

| | LZ4 | Dense | zstd 1 | With a dictionary |
|---|---|---|---|---|
| Invoices of 200 bytes | 0.57; 4.1; 0.9 | **0.30**; 6.0; 5.4 | 0.36; 21; 7.9 | 0.32; 24; 5.5 |
| Invoices of 1 KB | 0.74; 3.6; 0.8 | **0.43**; 5.9; 5.4 | 0.52; 22; 8.0 | 0.45; 27; 6.0 |
| Payments: small, nested, random ids | 0.51; 7.6; 1.7 | 0.31; 4.3; 3.1 | 0.39; 16; 6.1 | 0.30; 11; 5.6 |
| Orders: nested, ObjectIds, decimals | 0.78; 2.8; 0.7 | 0.43; 5.2; 5.9 | 0.50; 20; 7.2 | 0.44; 24; 5.0 |
| Events: drifting types, a free-form map | 0.94; 2.9; 0.8 | 0.55; 5.8; 6.0 | 0.57; 22; 7.8 | 0.51; 28; 5.4 |
| Records of 120 optional fields | 0.87; 5.8; 1.3 | 0.60; 13; 9.0 | 0.66; 25; 8.9 | 0.60; 31; 7.9 |
| Sensor readings | 0.40; 3.4; 0.7 | 0.23; 3.3; 1.9 | 0.23; 13; 3.0 | 0.21; 9.1; 2.9 |
| Commits | 0.52; 6.5; 1.0 | 0.36; 4.1; 4.1 | 0.38; 18; 6.6 | 0.30; 16; 5.2 |
| Packages | 0.51; 7.2; 1.2 | 0.49; 5.1; 5.1 | 0.38; 18; 6.5 | 0.30; 17; 5.9 |

The dense form finds no repeats within a value, so the packages keep LZ4: a writer tries both, and needs a gain of 15%. **On indexes it lost,** with 0.60 to 0.77 against LZ4's 0.53 to 0.77,
so they keep LZ4 too. Their entries are nearly all key, which it leaves as raw bytes.

## What it touched

- **The set's version.** A member of 0.6.1 may ask for a copy of the tables, so the first dense block waits for set version 9. The generation's marker says so first, and every copy inherits that.
- **A migration in place** frees tables and keeps their documents in runs. Runs under LZ4 would have been up to twice the tables that they replaced, with no way back. So runs of documents are dense too,
  and the estimate of what a new order costs takes the worse of both forms.
- **Columns** had a budget of 12% of the table, which would have halved. It now counts a dense table as it would be under LZ4.
- RocksDB takes no compressor, so the linker redirects both of its calls of LZ4.

The coder either refuses a block or gives it back exactly, and checks that on every block that it tries both ways. The tests damage blocks before coding and after. They passed on 50,000 seeds under ASan and UBSan.
