# Where a repair's time goes

## Problem

Replicas travel as [store files](store-files.md), yet a repair of 350 MiB ran at 103 MiB/s and 26 CPU-s/GiB. The targets are 1,500 MiB/s and 6 CPU-s/GiB by the slope between two sizes, with write p99 at most 5 ms higher. **None is met.**

## Measured

Six servers on a quiet virtual machine with 32 AMD EPYC cores and one disk, without TLS. They hold JSON payments of which an eighth was overwritten, and take 900 writes a second. One server is killed.
Its three replicas have two sources and three recipients. Each size ran **once**, in processes that had just started, on 7f16f2b4. The replicas were compared with each other, but the rows were not read back.

| Seconds after the repair timeout | 1,000 MiB lost | 4,000 MiB lost |
|---|---|---|
| Transfers begin | 2.0; 2.1; 2.3 | 1.5; 1.5; 1.8 |
| They end | 2.8; 2.8; 2.8 | 4.2; 5.2; 6.6 |
| The replicas are compared, and count as spares | 3.6; 4.0; 4.2 | 6.5; 7.0; 8.5 |
| MiB/s; CPU-s/GiB | 241; 24.0 | 476; 12.9 |
| CPU-s of the two scans; exports; transfers; compactions | 9.1; 1.8; 1.1; 5.7 | 34.5; 6.1; 3.5; 3.0 |
| Bytes read; written | 1.64; 0.50 | 1.25; 0.32 |
| Write p99 in ms: idle; during the repair | 7.3; 14.8 | 6.1; 35.2 |

**The slope is 705 MiB/s and 9.2 CPU-s/GiB.** The smaller run happened to compact more. Without compactions the slope is 10.1.

- **Fixed waits** are half of the small run. The repair timeout counts from a heartbeat's expiry, which takes up to 2 s, and the result waits for the next heartbeat. Beside the default timeout of 60 s neither matters.
- **Transfers** take 60% of the rest, and mostly wait: they used about 2 of 32 cores, and moved 250 MiB/s of files. The suspect is the pacer's queue depth, which falls to 1 on a disk that six servers share. [A later entry](block-scans.md) confirms it.
- **The comparison** takes 2 s, and 8.7 CPU-s/GiB.
- **The tail** is 1.5 s of 8.5. Two sources serve three replicas, so one sends two.

## The limit

A byte is read four times, at 0.3 on disk: by the source, by the recipient's verification, and by the two scans. It is written once. With [the disk's rates](first-move.md#the-roofline) that allows
1 / (1.25 / 2,526 + 0.32 / 1,663) = 1,450 MiB/s, with the disk never idle. So the target is at the disk's limit, and the slope is half of that.

Two scans must each decompress every block, at 1.0 CPU-s/GiB. With the exports and transfers, the floor is 4.3.

## Changes

| Change | Gain by itself |
|---|---|
| A new replica asks for an idle source first, and accepts a busier one in each further round | Not timed. With two sources it changes little. Each refusal costs 100 ms. |
| It asks a leaving voter last | By reasoning, a removal scans two replicas instead of three wherever that voter led. |
| A step of the comparison has 12 slices instead of 8, for six threads | Not timed. Eight slices left four threads idle for half of each step. |
| [Fetched pages are ingested together, and a checkpoint links only its shard](dense-servers.md) | Only on a store with many files |

## What stands in the way

A bulk scan alone takes 5.0 CPU-s/GiB, on a busy machine and with a CRC of each row. Its profile is flat: no function with a symbol has 3%, and the four native calls for each row, the merging iterator, the blocks' protection and Zstandard share the rest.
So no option of RocksDB halves it. These were rejected by reasoning, or not built:

| Option | Verdict |
|---|---|
| Scan only the new replica | A row that its source lacks would spread. |
| Store a digest with each immutable file | The overwritten rows must be subtracted, and an eighth of the rows touches every block. It would also not show what a disk has lost since. |
| Drop the recipient's verification, since the comparison reads the files | Saves a quarter of the reads. But a voter that is rebuilt in place may lead before its comparison, which also leaves out metadata. |
| Decode the last level's blocks in Java, and merge the upper levels' entries into them | The way to about 2 CPU-s/GiB a scan, and so to the target. [Built later](block-scans.md), and it takes 2.5 to 3. |

The latency was not traced. The scans' reads do not pass the pacer's limit on the queue depth, and up to 30 threads issue them.
