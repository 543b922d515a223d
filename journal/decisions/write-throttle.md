# Writes slow down before compaction stops them

## Problem

On three one-core servers, loading 12 GiB with 98269c03 ended at 3.1 GiB with `OVERLOADED`. Release 0.3.0 failed in the same way at 8 GiB on four cores, so priority was not the only cause.

RocksDB's log showed both. At nice 10 the slowest server compacted 6 to 9 MiB/s while it flushed 11. Level 0 reached 24 files, at which the writer stopped. Files leave level 0 only when their
compaction ends, and that one had run for over two minutes. After one second of that stall, the store counted as congested, and leaders refused writes.

## Options

Only the chosen ones were built, and they were measured together.

| Option | Result |
|---|---|
| A higher threshold | The compaction that must end grows with it. |
| RocksDB's own delayed writes | They hold its write queue, which [a retried flush needs](leveled-state-store.md). |
| Delay whole batches in the writer | 4 MiB at a few MiB/s stall every reply for a second at a time, behind a full queue. |
| **A token bucket in `isWriteStalled`, at 8 MiB/s × (1 − p) / p** | Chosen. The pressure p rises from 0 to 1 between 16 and 56 files in level 0, and likewise with the lack of space. Applying pauses for milliseconds, and the queue stays empty. |
| **Normal priority beyond 12 files** | Chosen. A process without the privilege cannot return to it, so the systemd unit grants that. Without it the threads now stay at nice 10, where they had 19. |

## Result

The same machines loaded 12 GiB in 1,705 s, at 7.2 MiB/s, and their counters showed no `OVERLOADED`, `UNAVAILABLE` or `UNKNOWN`. That is one run, as root. At the samples, level 0 of the slowest
server had 12 to 15 files, so the priority did most of the work there.

Loading was not found slower than in 0.2.0. On three servers with four cores, 4 GiB took 95 and 73 s, against 93 s in one run of dbdb1c3. Compaction then goes on for about 20 s, which `bench` waits for.
