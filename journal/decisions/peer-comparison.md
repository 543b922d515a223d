# The `peer` workload uses the balancer and one process per replica

## Problem

The first `peer` workload was not comparable with the peers. It put 12 replicas into 3 processes, so each event loop applied every
write, where the peers run 12 processes. It moved data by reshards, which copy a whole range as one stream whatever the chunk size.
It now has 12 servers, and times the balancer from two shards to four (`until_balanced`). The results are in
[docs/performance.md](../../docs/performance.md).

## The two comparisons

| | Just before commit 3ba63c9, idle machine | Commit 155fd89, beside fault tests |
|---|---|---|
| Stop p50, ms: ours; MongoDB | 8.6, 10.1, 10.1; 182, 123, 199 | 11.6, 9.4, 8.9; 176, 132 |
| MiB/s at 1 MiB: ours; the faster peer | 63, 61, 68; 13.0, 13.4, 12.6 | 54, 64, 66; 6.0, 10.7 |
| MiB/s at 64 MiB: ours; the faster peer | 150, 136, 159; 34, 49, 44 | 120, 167, 178; 32, 32 |
| Our write p99 at 64 MiB, ms | 22, 23, 22 | 93, 91, 76 |
| Zipf peak, thousands: ours; Valkey | 60, 57, 59; 96, 90, 91 | 64, 83, 77; 86, 90 |

The second was meant to have the machine to itself. It did not, ran longer than planned, and reached its 14 minute limit before the peers'
third runs. So the columns do not show what the changes between them gained. On an idle machine a version between the two moved
65 to 74 MiB/s at 1 MiB and 134 to 185 at 64 MiB, the latter with a write p99 of 27 to 58 ms ([table-ingestion.md](table-ingestion.md)):
slightly faster, and worse for users. The Zipf peak there is 106,000 to 109,000 ([write-path.md](write-path.md)).

Valkey's uniform peak was 69,000 and 15,000 in two rehearsals; the cause was not looked for.

## Roofline of a moved byte

The device wrote 5.6 to 6.4 bytes for each moved byte in the least disturbed runs: the log and the flush, on three replicas. Six direct `dd`
writers gave 1,930 to 2,410 MiB/s at one time, and 930 to 1,030 MiB/s over 15 GiB 100 minutes later, for an unknown reason. So this
design's limit is 160 to 400 MiB/s. The best run, two 64 MiB moves at a time on warm processes, reached 344 MiB/s with the device at
1,890 MiB/s. A 1 MiB move takes about 30 ms, so two at a time are bound by the move's sequence of commits.

## Profile

CPU samples of all nodes during 64 MiB moves, with async-profiler on a loaded machine, at commit ebdf874.

| Threads | Share | Largest part |
|---|---|---|
| Event loops | 51% | RocksDB's `put`, a fifth. It has since moved to [another thread](write-path.md). |
| JIT compilers | 22% | The recipients have applied no row before the first move. |
| Log writers | 16% | Half is the allocation of page cache for new segments. A new page costs 0.5 to 2 ms per MiB on this virtual machine. |
| Flushes | 5% | |

Without `put`, a recipient leader's loop is flat: socket writes 18%, decoding 9%, encoding 6%. Warm-up dominates a rebalance of 3 s: each
donor's rate rose from 30 or 46 to about 140 MiB/s within 2 s.

## Where a stop's time goes

Single runs on a loaded machine, before coordinators [warmed themselves up](tail-latency.md). The comparison came after that change, and showed no gain from it.

| Conditions | p50, ms |
|---|---|
| `bench` on `peer`, two moves in flight; none | 10.8; 7.0 |
| A raw socket, no moves: a new cluster's first 20 stops | 16 |
| The same after 1,500 stops, to the leader; to a follower | 3.2; 4.2 |
| A new `bench` process against those warm coordinators | 6.9 |

## What each change gained

| Change | Before | After | Conditions |
|---|---|---|---|
| 12 servers instead of 3: peak uniform writes/s | 16,000 | 30,500 | Single runs on an overloaded machine, with 1 GiB and 0.4 GiB; an indication only |
| A copy keeps its turn for its first 2 MiB: MiB committed between 12 stops, 0 to 200 ms after each start, 250 slots | 0 | 13 | Side by side, overloaded machine, cold processes; other runs of the new code gave 8, 28 and 69 |
| Pipelined snapshot pages: round trips for 64 MiB | 256 | 20 | Counted in `SnapshotStreamTest`; by reasoning 2.6 s and 0.2 s on a 10 ms link, which was not measured |
| The same: reading 195 MiB of snapshots on loopback, s | 3.3, 2.1, 2.2 | 2.8, 1.5, 1.3 | Side by side, overloaded machine; the builds also differ in other commits |

Larger snapshot pages were rejected by reasoning: a 4 MiB scan would block the event loop for milliseconds. Pages chained by a
cursor cannot be requested ahead, so they are now numbered and the server remembers the last 65 cursors.

## Tried without adopting

Single runs on the idle machine: 512 MiB, 500 writes/s, two moves, second rebalance of each process.

| Least copy window | 64 MiB chunks: MiB/s, write p99 | 1 MiB chunks |
|---|---|---|
| 32 KiB (default) | 114, 27 ms | 54, 31 ms |
| 1 MiB | 115, 22 ms | 60, 18 ms |
| 2 MiB | 137, 53 ms | |
| 16 MiB, in 4 MiB batches (three runs) | 105 to 145, 112 to 135 ms | 54 to 57, 17 to 45 ms |

The wrong guess was that the window's floor held moves back. On an overloaded machine it does: 500 writes/s cut 120 MiB/s to 14,
presumably because scheduling delay looks like queueing. On the idle machine a higher floor bought little and cost latency, and it would
flood a 10 Mbit/s link.

With 250 moves of 1 MiB:

| Attempt | Without, MiB/s | With | Conditions |
|---|---|---|---|
| A batch's rows in one byte string instead of one message each | 77, 141, 127 | 122, 122, 150 | In turns, idle machine. I expected 15%; it would also change the log's format. |
| A donor alternates between recipients with each batch | 183, 140 | 151, 89 | Loaded machine |
| A target delay of 30 ms instead of 8, with that alternation | 151 | 197 | One run; write p99 rose from 43 to 60 ms. |

## Open

- Write p99 during large moves is too high. The window's best delay is [overestimated](copy-window.md#background-delay) on a path
  that carries only large batches.
- With 16 chunks the balancer made 7 of the 8 moves in all three runs. A chunk moves only if it is at most half the difference between
  two shards, and the last one is at that limit.
