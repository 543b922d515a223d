# Copies share a table prefix, and ingested files stay where they land

## Problem

In e40c0ae each copy by table files had its own 9-byte prefix, and the partitioner gave each prefix its own files in every level, for ever.
Separately, on a server with several replicas most ingested files were rewritten, which an earlier benchmark had missed.

## File count

| Option | Why not |
|---|---|
| No partitioner | A file of the last level would span the keys of each new copy, so every ingested file would be rewritten. |
| Partition only staged or large copies | Java offers only a fixed prefix length. |
| A few shared prefixes, chosen by donor | A format change, which old rows would not gain from. |
| **Shorten the prefix from 9 bytes to 6** | Chosen. No key changes. Storage ids ascend, so a new copy still lies beyond every existing file of its prefix. |

That leaves one file for each small copy in the last level, so a merger joins small neighbours, the cheapest first, until the count is within 1.5 times that of full files. The file size went
from 32 to 24 MiB, so that ingested files of 16 MiB count as full enough. Smaller ones, as from compressible rows, are rewritten once, after the moves.

`StateStoreBenchmark copies` and `direct`: copies of 1 MiB, then overwrites of a twentieth of the rows, then 100,000 uniform reads. Single runs on tmpfs, on a busy machine.

| Rows | Stored by | Files | Files after the overwrites | CPU-s of the overwrites | CPU-s of the reads |
|---|---|---|---|---|---|
| 4,500 MiB | Copies, e40c0ae | 4,501 | 9,001 | 380 | 60 |
| | Copies, now | 271 | 319 | 8.2 | 25 |
| | Direct writes, now | 193 | 241 | 7.1 | 20 |
| 13,500 MiB | Copies, now | 841 | 986 | 28 | 34 |
| | Direct writes, now | 576 | 737 | 19 | 22 |

At 13,500 copies the ratios are 1.46 and 1.34 for files, 1.45 for the overwrites, and 1.54 for the reads' CPU time, against a target of 1.5. The reads took 1.27 times as long.
The two runs met different loads on the machine. Merging took five minutes, and rewrote each byte once.

## Ingestion beside a compaction of level 0

A flushed file spans all replicas, so a compaction of level 0 spans the staged copies between them, and RocksDB puts a file that arrives meanwhile into level 0.
That makes the next such compaction longer, so the effect sustains itself. The earlier benchmark had its copy at the end of the key space, where this cannot happen.

`StateStoreBenchmark move`: 2 GiB arrive in 128 files at up to 100 MiB/s, beside 1.5 MiB/s of overwrites, with a flush every five files. Single runs on a busy machine.

| Version | Files that reached the last level | MiB flushed and compacted | Seconds |
|---|---|---|---|
| e40c0ae | 30 | 3,498 | 24 |
| A base level of 32 MiB instead of 256 | 0 | 5,270 | 26 |
| An ingestion waits for that compaction, which gets the ingestions' rate | 121 | 736 | 40 |
| Both (chosen) | 128 | 201 | 26 |

The wait ends after 2 s, or when half of the room for waiting batches is used, so it stalls no write. New snapshots wait behind it.
The small base level adds a level. Under 20 MiB/s of overwrites for 90 s it wrote 9,775 MiB against 9,407, with the same debt left.

The store's pacing also lost a cliff: at 16 files in level 0 it used to lift the limit, and now every two files beyond 12 double it. That was not measured by itself.
A debt deadline of 60 s instead of 20 left 3 GiB of debt after those overwrites instead of 0.5, so it is 40 s, with a floor of five times the write rate instead of three.

### Removing the wait failed

The guess was that the few files that land in level 0 would move down without being rewritten. Single runs of `StateStoreBenchmark move` on a busy machine:

| Version | Files that reached the last level | MiB flushed and compacted |
|---|---|---|
| No wait, with a flush every 13 s | 180 to 189 of 192 | 100 to 225 |
| No wait, with a flush every five files (two runs) | 0 of 128 | 6,094 and 6,341 |
| The wait, with that compaction at twice the ingestions' rate and normal priority from its start (chosen) | 128 of 128 | 225, in 22 s where 20.5 is the least |

The first row nearly got the change released. Once two ingested files are in level 0, their own compaction spans the copies, and never lets up.

The old rate applied only while an ingestion waited. On one-core servers, which ingest a file every 1.5 s, the compaction then outlasted the wait: one server put 12 of about 40 files into
level 0, and an abort took 25.6 s to free its space. Afterwards 1 or 2 of 326 files missed the last level.
