# Comparisons decode the last level by blocks

## Problem

The two scans that compare a new replica were 8.7 of a [repair's](repair-cost.md) 9.2 CPU-s/GiB, and the target is 6. Two suspects for its rate and latency had not been measured: a queue depth that stays at 1,
and scans that bypass that limit.

## Options

| Option | Verdict |
|---|---|
| Decode blocks only where no upper level overlaps | An eighth of the rows is overwritten, which touches every block. Not built. |
| Flush before each step, so that only files remain | A file in level 0 for each step. Not built. |
| Count the deletions that a memtable's iterator skips | It does not show range tombstones. Not built. |
| **Merge in Java: the last level by blocks, the upper files by their raw iterator, the memtables' rows by their own, and their deletions from a list that the writer keeps** | Chosen |

RocksDB's iterator reads the rest of a range after a range tombstone, a deleted range, a block with LZ4, a file that a compaction has removed, or any error. So it is still what reports damage.
It also reads scans below 256 KiB plus 1 KiB for each file of the last level, because each scan lists all files. That threshold is an estimate, and no dense store was measured.

Exports and backups stay on the iterator, so a bug here cannot change a stored row. It could raise a false difference, or hide a true one.

## Result

`scripts/measure-jobs --jobs repair --rows-mib 3000 --merge-wait 2 --loaded-cache DIR` on a virtual machine with 32 AMD EPYC cores and one disk, with a temporary trace of each bulk read and write. 1,500 MiB move, and 1,500 are repaired.
The builds ran in turn, and every row was right. The host withheld 57 to 143 CPU-s in each run, and the last run was dropped for lack of time, so **the times are weak evidence**. Depth 6 was forced by a patch.

| | Iterator | Iterator | Iterator, depth 6 | Blocks | Blocks, depth 6 |
|---|---|---|---|---|---|
| **CPU-s/GiB of the two scans** | 9.1 | 9.7 | 9.7 | **6.1** | **5.1** |
| Repair, s | 5.2 | 5.0 | 4.2 | 5.7 | 8.4 |
| From the first transfer's read to the last, s | 2.6 | 2.1 | 0.8 | 2.9 | 3.4 |
| Mean depth of the transfers | 1.1 | 1.1 | 6 | 1.0 | 6 |
| Thread-seconds of waiting for a slot: transfers; scans | 5.8; 0 | 7.2; 0 | 0; 0 | 8.6; 7.0 | 0; 0 |
| For the rate limit: transfers; scans | 0; 0 | 0; 0 | 0.1; 0 | 0.1; 0 | 18.6; 29.8 |
| MiB that the scans were charged | 4 | 4 | 4 | 815 | 815 |
| Write p99 in ms: before; during | 9.8; 16.6 | 9.2; 16.5 | 11.5; 20.8 | 11.1; 30.7 | 9.1; 14.0 |
| CPU-s of the move's exports and confirmations | 23.7 | 25.9 | 22.6 | 24.6 | 24.8 |

- **The scans cost 35 to 45% less, and the repair is no faster.** Both runs were slower, probably because the scans now wait for the pacer. No slope was measured.
- **The first suspect is right.** The depth stays at 1, and the transfers wait for a slot three to four times as long as for the disk. At depth 6 they took a third of the time, for a p99 that was 4 ms higher. But in the other run at depth 6 the rate was cut.
  The controller is unchanged: it lowers the depth because the latency budget is exceeded, and on this shared disk it is.
- **The second is not confirmed.** With the scans in the slots, p99 was no lower.
- **The confirmer of a move gained nothing,** so it uses the iterator again. In these runs `checkTableRows` also decoded blocks.
- **The iterator's reads were hardly paced.** RocksDB's `block_read_byte` omits what its readahead fetches. Scans are now charged by the thread's `rchar`; 0.6.2 charged bytes of rows or of the export.
  That fix came after these runs and was not timed. It can slow moves and backups on a saturated disk, as the last column shows for a repair.

I expected 4.3 to fall to 1.5 for one scan. In one warm thread, without the digest, the iterator took only 1.8 to 2.3 CPU-s/GiB and the blocks 1.4 to 2.3. Why the iterator costs twice that within a server was not found.
In a server's profile of the new scan, Zstandard has 34%, the digest 10%, and opening files 9%.

## Proof

`BlockScanTest` compares both ways over seeded histories of puts, deletions, deleted ranges, ingestions, flushes, compactions and old snapshots, with random ranges and early ends. It passed with 40 seeds, and eight of them again after the last change.
It fails if the scan ignores any one of: the memtables' deletions, their tombstones, the files' tombstones, an ingested file's sequence number, or a block's checksum.
A store that 0.6.2's library wrote gave the same 27,911 rows both ways. That check found that an index block with evenly spaced keys has a flag, at which the first version fell back to the iterator.
