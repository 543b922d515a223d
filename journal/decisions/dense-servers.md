# A server with 40,000 table files

## Problem

A server with 1 TB has about 40,000 table files. Three costs grew with that count: a checkpoint blocked the writer thread, a start linked and unlinked every file, and each ingestion took ten times as long.

## Measured

One store of 40,000 files with one row each, in 30 groups, on a busy machine. Each cell is one or two runs, in milliseconds.

| | 400 files, before | 40,000, before | After |
|---|---|---|---|
| A checkpoint of one group blocks the writer | 21; 23 | 891; 945 | 81; 48 |
| Until its files can be sent | 61; 58 | 2,900; 3,023 | 1,354; 1,287 |
| A start's links and their deletion | 68 | 2,425 | 598 |
| Opening the store | 32 | 1,420 | 1,657, unchanged |
| One ingestion | 5 | 144 | 61, unchanged but for the machine's load |
| A flush | 7 | 66 | 76, unchanged |

An idle store of that size takes 2% of a core, mostly for RocksDB's sums of file sizes.

## Decisions

| Cost | Options | Chosen |
|---|---|---|
| Checkpoint | RocksDB's own links every file, and the other groups' links were then deleted again. Listing the group's files on the writer thread needs an object for each file of the store, and gives no database to read after a restart. | The writer only pauses deletions and notes the manifest's length. Another thread copies that manifest, opens it **without any table file**, drops the other ranges, and links what remains. |
| Start | The links keep the files that RocksDB deletes after a truncated manifest. Skipping them after a clean shutdown would not help the start that matters. | Only the files that the manifest does not name are linked, which usually is none. |
| Ingestion | Its profile is RocksDB's new version of the file list: key comparisons 30%, the consistency check 10%, and copies. Without that check a wrong level would go unnoticed. Larger files would make each split of a file, and each page of a rebuild, larger. | A rebuild ingests all fetched pages in one call, up to 16. Its batches grow when the store is slower than the link, so their number falls as their cost rises. |

After a failed batch its files are ingested singly, which finds the one to fetch again.

A compaction that ends between the opening of the store and the start's verdict now deletes its inputs for good. Its output has their rows, but a manifest that an operator puts back would miss them.

## What still grows

- Every flush, compaction and ingestion of a moved chunk's file costs RocksDB 1.3 to 2.5 µs for each file of the store. Chunk moves are not batched, so at 40,000 files a server takes at most 10 to 20 files a second.
- A start reads the manifest twice, and a checkpoint does so off the writer thread. That is about 50 µs for each file.
- No store with 100 GiB of rows was tried.
