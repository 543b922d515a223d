# A process's first move, on one machine

## Problem

`scripts/compare-peers shardfence` should move 400 MiB/s with write p99 at most 5 ms above its value when stopped. The new pacer moved about 200 at 18 to 20 ms,
where stopped is 3 to 5 ms. Six servers share one disk, and 1 GiB moves in 5 s beside 500 writes/s. **The target is not met**, and this disk does not allow it.

The guess was fixed costs and cold code: class loading, compilation, slow start, collections and the cutover. That was wrong: together they are a tenth of the time.

All figures are from virtual machines with 32 AMD EPYC cores and one virtio disk with ext4. Cells are MiB/s at write p99 in ms, one for each run. Most runs restart the
processes on a copy of one loaded cluster, with tracing on and the disk's rate control off, and do not read the rows back. Machine B's host was busy, so compare only within a machine.

## The timeline

Temporary tracing recorded each stage of each file, each bulk operation, log sync, safepoint, long task of the event loop, and write. Before any change, on machine A:

| Stage of a file of 13 MiB | Median, ms | First begins, ms after `start` |
|---|---|---|
| Export | 136 | 188 |
| The donor's check of the rows | 30 | 304 |
| Fetch; relay | 67; 80 | 399 |
| Read-back | 74 | 571 |
| Ingestion | 31 | 659 |

The rate is constant from 0.6 s until 0.1 s before the end at 4.97 s. Half of all writes took over 8 ms, evenly through the move. Of those, 93% overlapped a log sync of over 3 ms,
6% a long task of an event loop, and 2% a safepoint. The median sync took 2.8 ms, against 0.3 ms on an idle disk.

## The roofline

| `fio`, direct, 512 KiB, beside three jobs that sync 4 KiB | MiB/s | Sync p50 and p99, ms |
|---|---|---|
| Nothing else | | 0.3, 0.8 |
| 3 writers; into preallocated files | 1,404; 1,663 | 2.8, 6.5; 1.7, 4.6 |
| 4 readers | 2,526 | 1.7, 3.5 |
| 1 writer and 1 reader | 754 + 754 | 1.2, 2.5 |
| 3 writers and 4 readers | 499 + 986 | 8.2, 22.9 |

The disk serves requests in turn: a deeper queue adds latency and no throughput. A moved byte is written 3.15 times and read 4.2 times, three of them by the recipients' read-back.
So the limit is 1 / (3.15 / 1,663 + 4.2 / 2,526) = **281 MiB/s**, with the disk never idle. Without the read-back it is 424. The best runs reached 280 at 23 ms, and 367 at 18.5 ms
without the read-back. The read-back stays, because it is [the only check of what the disk stored](end-to-end-integrity.md).

## What each change gained by itself

| Change | Machine | Without | With | Kept |
|---|---|---|---|---|
| One bulk operation in flight on each node instead of six, with 16 files | A | 237 at 32 (8 export threads) | 182 at 11.6 | As the next row |
| A queue depth that follows the budget | B | 174 at 25 | 163 at 14 | Yes |
| The same, with 8 files, huge pages and preallocation | B | 198 at 37 | 211 at 12.7 | Yes |
| 8 files in flight to one recipient instead of 6 | B | 165 at 16; 182 at 14.6 | 211 at 12.7 | From 10 cores |
| A move in the class archive's training, and JNA loaded at start | A | 206 at 20 | 207 at 18 | Yes |
| `fallocate`, at depth 6 | A | 207 at 18; 237 at 32 with 16 files | 213 at 27; 280 at 23 | No |
| `fallocate`, at the controlled depth | B | 163 at 14 | 160 at 13.9 | No |
| Block buffers in huge pages | B | 160 at 13.9 | 165 at 16; 182 at 14.6 | No: within the noise |
| Blocks of 256 KiB | B | 211 at 12.7 | 166 at 11.3 | No |
| Blocks of 2 MiB, preallocated, at depth 1 | A | 182 at 11.6 | 235 at 29 | No |
| 4 export threads instead of 6 | B | 211 at 12.7 | 200 at 11.1 | No: within the noise |
| 8 collector threads | B | 211 at 12.7 | 211 at 14 | No |
| A pretouched heap of 512 MiB in huge pages | A | 237 at 32 (8 export threads) | 225 at 29.5 | No |

Three more runs on machine B lost 20 to 68 CPU-seconds to the host during the move: 125 at 56 with depth 6, and 92 at 55 and 142 at 36 with the controlled depth.

**Queue depth.** A rate cannot bound this queue: it reacts to stalls of tens of milliseconds, and here each sync waits a few. A fixed depth of 1 would starve a network disk, which has a
long latency and serves requests in parallel. So `QueueDepthController` raises the depth while blocks take hardly longer than the fastest recent one. Here it stays at 1, because four nodes share the disk.
Its growth on a parallel disk is tested only against a model.

**Cold code.** The training cut the classes that event loops load from jars during the move from 501 to 99. The first export begins at 131 ms instead of 188, and the first fetch at 303 instead of 399.
The rate does not show it.

**Collections** of 10 to 30 ms looked important, but only restarted processes with a heap of 69 MiB have them. After the benchmark's real load the longest was 6 ms.

## The result

`scripts/compare-peers --rows-mib 1024` on a quiet machine, with the builds in turn and no tracing. 0.3.0 had 512 MiB of rows. No run found a wrong row.

| Build | MiB/s | Write p99 when stopped, ms | While moving | Longest write, ms | CPU-s/GiB |
|---|---|---|---|---|---|
| 0.2.0 (dbdb1c3) | 137, 158 | 4.0, 3.7 | 59, 35 | 144, 90 | 56, 43 |
| 0.3.0 (e40c0ae) | 12 | 4.1 | 6.0 | 28 | 364 |
| 254f3368, `--latency-budget 1ms` | 32 | 3.7 | 6.5 | 20 | 35 |
| 254f3368, default | 158, 202, 185 | 3.5, 3.5, 3.9 | 17.7, 14.7, 13.8 | 41, 33, 50 | 39, 34, 35 |
| 254f3368, `unlimited` | 224 | 4.2 | 16.5 | 43 | 32 |

These moves last under 3 s, so the fixed costs weigh twice as much as above.

In three later alternating runs each on a quiet 32-core machine, with no wrong row, 0.4.0 (98269c03) moved 167, 187 and 185 MiB/s, and 0.5.0 (f197680d) moved 203, 174 and 174.
Write p99 while moving was higher in every run of 0.5.0, for a cause not investigated: 13.7, 17.4 and 22.8 ms (3.5, 3.9 and 4.0 when stopped) against 12.3, 12.2 and 13.0 (3.5, 3.6 and 3.8).

## What remains

- Exports read through RocksDB, outside the queue depth, and an ingestion makes several small synchronous operations.
- The depth cannot fall below 1, so on a shared disk the default budget adds 10 to 14 ms instead of 5. Idle time between operations might meet the bound at a lower rate. It was not tried.
- Of 28 CPU-seconds for a GiB on all nine processes, exports take 8, the table loops 6, the JIT compilers 6 and bulk I/O 3.
