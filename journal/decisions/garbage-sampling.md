# Finding deleted and shrunk rows by sampling

## Problem

RocksDB compacts by the size of new data. A delete or a tiny overwrite is small, so the large row under it stays. e40c0ae compacted everything, but only on a nearly full
disk, and only once for each change of its count of deletes. A backup that was open during that one pass made it useless.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| RocksDB's collector of tombstone density | It sees no overwrite, and counts entries instead of bytes. |
| Read the old value for a sample of the writes | A few large deletes hide among many small `SET`s, and a restart forgets the account. |
| Compare the shard's size estimate with its files | It needs the compression ratio, which is the unknown. |
| Compare `getApproximateSizes` with a short scan | Each level rounds to a block, which is as large as the signal. |
| **Read 64 KiB of a random file, and look up the current size of its rows** | Chosen. It samples by bytes, has no state to lose, and never reports garbage where there is none. |

A hit is confirmed with 16 windows, and extended over adjacent files, because each `compactRange` also rewrites level 0. Versions that a snapshot kept inside a file of the last level
are invisible to the file's iterator. Such a file has more than one sequence number, and is read once to compare its visible bytes with its stored ones.
This replaced both `GarbageMap` and `FullCompaction`. It costs about 0.3 MiB/s of table reads while a store is written, plus the lookups, and nothing once it is idle.
Garbage in a few files of a very large store is found late: a pass over 40,000 files takes three hours.

## Figures

One real server on a tmpfs of 1,000 MiB with rows of 1 KiB, single runs at a load average of about 55 on 32 cores. A sample of 5,000 rows was right after each.

| Case | e40c0ae | At 32 MiB/s | At 64 MiB/s (chosen) |
|---|---|---|---|
| 745 MiB; three quarters overwritten with one byte, beside small `SET`s | 739 MiB after 40 s | 206 MiB; 90% after 14 s | 206 MiB; 14 s |
| The same rows deleted | 198 MiB, already when the deletes ended | 188 MiB; 10 s | 188 MiB; 10 s |
| 818 MiB on a nearly full disk; half deleted while a snapshot is saved | 739 MiB 30 s after it | 405 MiB; 10 s | 405 MiB; 10 s |
| 789 MiB, and 5,000 overwrites a second for 90 s | | None refused; 85 MiB free at least | None refused; 91 MiB |

**Plain deletes did not reproduce the fault, and are now freed later.** RocksDB weighs tombstones by the mean value size, and e40c0ae lifted all pacing at 16 files in level 0, which is
the likely reason for its speed. Doubling the rate gained nothing measurable. In the log of that run, about half of the time goes to the upper levels, which each call compacts again.

## Two threads and faster unlinks

The log showed one thread compacting, and the unlinks some seconds behind it. Manual compactions now use two threads, and their inputs are unlinked at 256 MiB/s. The two were not measured apart.
On three idle machines with four cores, 90% of the 745 MiB case was back 4.4 to 4.7 s after deletes, and 10.1, 10.4 and 13.2 s after overwrites.

Three quarters of 12 GiB took 850 s to delete, at 11,000 a second, because each `DEL` reads its row. 90% was back 53 to 68 s later. Ten seconds would need 1.2 GiB/s of reads and 300 MiB/s of
writes beside the users. A pass that begins during the deletes is partly wasted, since the same files gain garbage again.
