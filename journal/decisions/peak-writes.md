# Peak writes on `archive`

**Problem.** Version 0.4.0 peaked at 177,000 writes a second, 0.3.0 at 268,000 and 0.2.0 at 306,000 to 372,000. No cause was known.

**The limit.** Sixteen event loops run about 85% of the time and wait for a core in most of the rest. At 0.2.0's 35 µs of loop time for a write's three replicas, that allows 390,000 writes a second. 0.4.0 took 66 µs.

## Method

async-profiler on a busy machine gave shares. A quiet 32-core virtual machine gave rates, with each thread's CPU time, the disk's counters and the collector's pauses for each phase.
Phases lasted 4 to 6 s after 15 s of warm-up, and all runs passed their promise checks. **Each row is one run, so differences below 10% are not established.** The runs under one letter shared a machine.
Runs that lost more than a core to the host are marked. [Benchmarks](../../docs/performance.md) has the alternating runs of the result.

The loops' profile is flat, and has nearly the same shape in 0.2.0 and 0.4.0: a quarter is system calls, and a quarter applies entries. The one plain difference is cached store lookups, 11% against 5%.

## What each change gained

| Run | Change | Peak, thousands | Write p50 stopped; moving, ms | Moves/s under load; without | Time to safe p50, ms |
|---|---|---|---|---|---|
| A1 | 0.4.0 | 182 | 5.0; 8.7 | 6,024; 11,700 | 25 |
| A2 | A1, shards not scattered (lost 1 to 3 cores) | 196 | 6.2; 7.2 | 7,198; 10,347 | 32 |
| A3 | A2, **[reads batched by turn](point-reads.md)** | 209 | 3.2; 5.6 | 8,541; 12,888 | 18 |
| A4 | A3, **followers apply after 40 ms**, and **a move opens in the entry that commits its predecessor** | 238 | 5.1; 5.1 | 9,038; 13,963 | 18 |
| A5 | A3, **base level of 480 MiB** and **level 0's filters pinned** | 245 | 2.2; 4.3 | 9,416; 14,039 | 16 |
| B1 | A4, filters pinned, **write records in arrays**, 8 of a server's first replicas scattered | 223 | 4.3; 5.6 | 7,728; 14,036 | 18 |
| D1 | B1, base level of 256 MiB, **bursts of 50** | 206 | -; 4.8 | 7,877; - | |
| D2 | D1, **one flush for each poll** | 215 | -; 4.2 | 8,191; - | |
| E | D2, **only the last shards scattered**; two runs | 232; 250 | -; 4.6 and 4.0 | 8,327 and 8,927; - | |
| A, D | 0.2.0 | 361; 338 | | | |

The changes in bold were kept. Those that share a row were not timed apart; in A4 only the first can affect the peak.

- **Scattering** made each server talk to 15 peers instead of 4, and a turn sends one packet to each. Now only as many replicas are scattered as it takes to reach every server, and in a new cluster the last ones.
  The price: a server with far more replicas than the cluster has servers is repaired mostly from 2 to 4 peers, as in 0.3.0. The layouts in [scattered-shards.md](scattered-shards.md) are below that density.
- **The base level** of 32 MiB made nearly every flush start a compaction, which writes two or three files for each of 75 replicas. The disk did 1,400 discards a second, and its mean cache flush took 0.4 to 1.4 ms instead of 0.25.
  The base level now grows with the number of table prefixes in a batch. Servers with few replicas keep the short compactions that [ingestions need](shared-table-prefix.md). A run of one minute also gains by deferring work, and no long run was made.
- **One flush for each poll.** A node's message queued the turn before the clients' input had been decoded, so that input needed a second turn.

## Tried without adopting

| Run | Option | Result | Why not |
|---|---|---|---|
| A | A3 with huge pages and a pre-touched heap of 256 MiB | 233 | They [lengthened pauses](archive-performance.md) before |
| A | A3 with speculation and more inlining in C2 | 205; the compilers took 2.4 cores instead of 1.3 | No gain |
| B2 | B1, flushes and compactions fill the block cache | 227; disk reads fell from 2,700 to 400 a second | No gain, and the scrub would read the cache instead of the disk |
| B3 | B2, store batches of 1 s, only whole bursts | 220 | No gain. Whole bursts were kept. |
| B4 | B2, huge pages, whole bursts of 50 | 233; 9,196 moves a second at a p50 of 4.0 ms; without load the loops took 4.6 cores instead of 6.0 | Bursts of 50 were kept |
| B5 | B2, huge pages, whole bursts, the parallel collector | 214; 10,383 and 17,383 moves a second; 12 ms to safe | It collects the old generation in one pause, which can cause elections |
| C | On a busy server a small batch waits for its shard's previous entry | 230, with huge pages and earlier C2. Three other runs lost 2 to 6 cores. | No gain shown |
| D | D2 without the [confirmations of late writes](abandoned-writes.md), as a diagnosis | 215 | They are needed |

## Wrong guesses

- Heartbeats and row versions: `RowFormat.encodeValue` is 1% of the loops, and no heartbeat code is among their 50 costliest methods.
- Confirmations, which 0.2.0 lacks, looked like the rest of the gap, because hot keys get them often. Removing them saved 3 cores of 26, but gained no throughput.
- Cold code: at peak, 3 to 5% of the loops' samples are interpreted or compiled by C1.

## What remains

The rest of the gap to 0.2.0 has no single known cause. Collector pauses take 10 ms instead of 4, the compilers 1.4 cores instead of 0.3, and the store's background threads about 2 cores more, on a machine that is then 80% busy.
A closed loop amplifies each cost: with fewer writes in each entry and packet, every write costs more.
