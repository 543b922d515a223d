# One leveled database, written in atomic batches

## Problem

The [first store](state-store.md) had to be exactly one checkpoint. That forbade ingestion, range compaction and flushes of RocksDB's own,
and its universal compaction needed a second copy of everything: a node refused writes at 43% of its disk.

## Atomic batches from an overlay

Writes collect in memory. `commit` hands the batch, with the applied indexes in it, to one writer thread, so any flush is valid.

| Option | Why not |
|---|---|
| Stream writes into the memtable as before, and switch memtables only at commits | Recovery from a full disk and manual compactions flush by themselves. |
| `WriteBatchWithIndex` as the overlay | It has no range deletions. |
| A sorted overlay | Every put would pay for the tree. The hash map serves point reads, and a snapshot filters the open batch on the writer thread. |

The options were compared by reading RocksDB 11.8.1's source; only the chosen one was built.

**An ingestion cannot be part of a batch.** It runs as soon as the writer reaches it, so its rows can be durable before its batch. A range deletion
earlier in the same batch would then erase them, so the part of each earlier write that lies within the file's range is applied first. The alternative,
putting the file's rows into the batch, has no memory bound. The logic thread cannot open the file to learn its range, so a read that meets an
unfinished ingestion learns it on a reader thread, and waits only if its key lies within.

**RocksDB never stalls a write; the writer thread waits by itself.** RocksDB does not repeat a failed flush, and a manual flush must enter the write
queue, which a stalled write holds. A full disk would have been a deadlock. For the same reason ingestions may not flush; the writer does that for them.

## Layouts

`LayoutBenchmark` at commit e7123f1, with the store's options and the same memory for each layout. Three runs on an idle 32-core machine, the layouts
side by side on one disk.

Three replicas of 2 GiB, then 1.5 GiB of overwrites, half Zipf and half uniform:

| Layout | Seconds | CPU-s | GiB written | Disk over rows | Uncached get, µs | Open, ms |
|---|---|---|---|---|---|---|
| One database | 24.6, 21.4, 20.6 | 31, 30, 28 | 6.9, 6.6, 7.0 | 1.11 to 1.12 | 154, 133, 130 | 10 to 11 |
| A database each | 23.1, 20.5, 18.7 | 34, 34, 29 | 7.0, 6.7, 7.1 | 1.11 to 1.12 | 160, 148, 141 | 27 to 40 |
| A column family each | No result: the benchmark's manual flush failed during a write stall | | | | | |

75 nearly empty replicas, 120,000 writes of 100 bytes, and 30 flushes:

| Layout | CPU-s | MiB written | A flush, ms | Descriptors | Open, ms |
|---|---|---|---|---|---|
| One database | 1.8, 1.8, 1.9 | 28 | 9, 8, 8 | 301 | 13 |
| The same without the partitioner | 1.0, 1.0, 1.0 | 20 | 9, 7, 7 | 77 | 9 |
| A column family each | 5.6, 6.3, 5.6 | 61 | 201, 213, 195 | 375 | 49 to 137 |
| A database each | 5.5, 5.2, 4.7 | 61 | 188, 171, 155 | 745 | 399 to 484 |

One database ties at the large end and flushes 20 times faster at the small one. The separate layouts' one advantage, dropping a whole replica
at once, does not help with chunks, which need [range reclamation](space-reclamation.md) anyway.

**The partitioner** gives each 9-byte prefix its own files ([now 6 bytes](shared-table-prefix.md)). Without it a last-level file spans the gap where a new copy goes, so every ingested file lands
above it and is rewritten. It costs three files for each replica in each compaction of level 0, and cannot be switched on later. With RocksDB's trigger of 4 files
the small case took 4.3 CPU-s (one run, busy machine). Level 0 is now compacted at 10 files, or at the size of 4 memtables. Coordinators, whose keys differ early, have no partitioner.

## Ingested files stay where they land

Reading the source showed that RocksDB rewrites every last-level file with a sequence number once a snapshot is released, and a file that is ingested under
an open snapshot has one. `bottommost_file_compaction_delay`, which Java can set only as text, turns that off.

`StateStoreBenchmark move`: 2 GiB are exported and ingested in 64 MiB files, with a flush for each, beside 3,000 writes a second. The device wrote 1.41, 1.20
and 1.19 bytes for each moved byte, **including** the user writes. In two earlier runs all 32 files landed in the last level. A file goes to level 0 only if it arrives during a compaction of level 0.

## Compression

800-byte JSON payments, and a sequential load of 1 GiB of random rows. Single runs on a busy machine:

| Compression | JSON on disk | CPU-s for the random rows |
|---|---|---|
| None | 1.00 | 9.7 |
| LZ4 | 0.26 | 10.2 |
| ZSTD level 1 | 0.17 | 11.8 |
| LZ4, and ZSTD level 1 in the last level | 0.17 to 0.19 | not comparable: a change of codec prevents trivial moves |

The last level holds nine tenths of the bytes, and the upper levels are rewritten soon, so they get the cheaper codec.

Exports then took 6 to 9 CPU-s a GiB, against 1.9 in the design's probe. The guess was the page cache, but direct reads gained only a tenth, and arrays in place of
direct buffers cost nothing. Half of it was the codec. Exporting random rows, single runs on a busy machine:

| Last level | CPU-s a GiB | JSON on disk |
|---|---|---|
| None | 3.4 | 1.00 |
| LZ4 | 4.0 | 0.27 |
| ZSTD level -1 (chosen) | 4.4 | 0.22 |
| ZSTD level 1 | 6.6 | 0.17 |

The figures of whole clusters in docs/internals/storage.md were taken with level 1.

## Direct reads

Deleting files whose pages were cached stalled the test machines' whole network for 150 to 200 ms, and exports and compactions cache every file just before it is
deleted. RocksDB can make compactions read directly by themselves, but not exports, so all reads are direct. That also puts the cache inside the budget.
The price is paid by rows that fit the machine's memory and not the budget, so the default budget rose from 256 to 512 MiB. With 300 MiB of rows, a budget of 256 and a busy
disk, three alternating runs had a read p50 of 15 µs and p99 of 2.9 to 3.2 ms direct, against 16 to 18 µs and 1.3 to 2.8 ms buffered; the buffered p99 was still falling
as the page cache filled. The effect on write latency during moves was not measured by itself.

## 80% of a disk

`StateStoreBenchmark fill` on a 2 GiB ext4 file system: rows on 80%, then 90 s of uniform overwrites at 20 MiB/s. Single runs on a busy machine.

| Version | Commits refused, of 911 | Least free |
|---|---|---|
| Multiplier 10, and a full compaction whenever space is low | 88 | 2.9% |
| The multiplier rises to 20 or 40 as the spare space shrinks | 0 | 3.8% |

Ten percent of old versions plus a reserve of five leave too little for level 0 and the log. The larger multiplier costs 11% more bytes written.
RocksJava's setter for it throws on every value, so it is set as text. Files and memtables scale with the disk, to 1/512 of it.

`paranoid_checks` is off. With it, one failed flush or compaction makes the database read-only, and after a checksum error for good. Without it RocksDB
carries on, and a listener judges each error: no space is retried, damage is reported with its key range, and anything else stops the node. Checksums are verified
either way. The check for missing files, which that option also controls, is done at open.

When another program filled that file system completely for 25 s, the store refused load for that long, resumed by itself, and reopened with its rows.

## RocksDB's size estimates are not chunk sizes

`getApproximateSizes` over a chunk's live bytes, after the overwrites above and with no compaction pending:

| Chunk | Least | Median | Greatest |
|---|---|---|---|
| 64 MiB | 1.00 | 1.15 | 1.17 |
| 1 MiB | 1.00 | 1.16 | 1.22 |
| 4 KiB | 0 | 0 | 7.5 |

It counts old versions and compressed bytes, and rounds to blocks. It decides only what is worth compacting.

## Wrong guesses

- The pacer's default of 64 MiB/s also limited flushes, and so a load to 70 MiB/s. The rate now has a floor of three times the write rate.
- A benchmark's resident memory was 490 MiB with a budget of 256. It was the JIT compiler working on `String.format`: 147 MiB with C1 alone.
- `keyMayExist` returns its buffer also when a lookup is incomplete, so an empty value from it is read again on a reader thread.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/internals/storage.md) has the outline.

Each node keeps the state of all its replicas in one leveled RocksDB database, in `state/`. The Raft log is its write-ahead log: applied
entries reach the database in atomic batches that include the applied indexes, and a restart replays what was not flushed.
[Disk space](../../docs/operating/disk-space.md) covers the reserve and full disks, and [Formats](../../docs/reference/formats.md) the files.

- No event loop waits for the disk to read or write a row. A read that misses memory completes on another thread.
- Blocks of 16 KiB are compressed: with ZSTD in the last level, and LZ4 above it.
- Table files are read and written with direct I/O, which the file system must support (tmpfs only from Linux 6.6). The page cache holds no rows.
- Table files have up to 24 MiB, and their count follows the bytes. Ingested files are not rewritten while moves run. A minute after the last
  move, small ones are merged if the last level has over three times as many files as its bytes would fill, until it has 1.5 times as many.
- Compaction runs at a low CPU priority. While users write, it runs only as fast as their writes need. If it falls behind, it gets the normal priority, which needs
  root or `LimitNICE` as in the systemd unit, and writes slow down to its pace. They are refused only if it cannot follow about 1 MiB a second.
- The space of moved and deleted rows [comes back by itself](../../docs/operating/disk-space.md#when-space-comes-back).
- A damaged table file is reported with its key range, and the replica is [rebuilt](../../docs/operating/scrub.md). So is one that the disk cannot read.
- Damage in the store's memory [ends the process](../../docs/operating/scrub.md#row-checksums), before it reaches a file.
