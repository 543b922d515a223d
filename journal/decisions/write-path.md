# The write path at peak load

## Problem and roofline

On `peer` the RESP peak was 0.63 times Valkey's; the target is 2 times, about 185,000 writes/s. At 59,000 writes/s a write cost 131 µs on
the event loops, of which RocksDB's `get` of the old value had 36% and its `put` 17%.

| Limit | Basis | Writes/s |
|---|---|---|
| The generator (Node.js, 4 threads, 512 pending) | Measured against 4 Valkey servers without persistence or replicas | 127,000, 141,000, 163,000; once 179,000 on another machine |
| The disk's bandwidth | 12 threads syncing 200 KB each reach 1.8 GB/s; a row is written 6 times, and compacted | About 250,000 |
| Latency | 512 pending, over 1.5 syncs of 0.8 ms and six hops of 0.08 ms | About 300,000 |

So the target is above the generator's own limit.

## Result

Commit ebdf874 and the first four changes below took turns, three times, on an idle 32-core AMD EPYC virtual machine. Phases lasted 3 to 6 s.
The new build carried timing instrumentation. The generator checks no history, and no write failed. Figures are thousands of writes/s.

| Keys, connections for each thread | Before | After |
|---|---|---|
| Zipf, 1 | 28, 29, 32 | 108, 106, 109 |
| The same, as the first phase, during JIT compilation and a compaction | | 86, 96, 92 |
| Zipf, 3 (before: as the first phase) | 49, 46, 59 | 85, 86, 99 |
| Uniform, 1 | 50, 63, 62 | 106, 111, 113 |

The generator then uses 3.9 of its 4 cores, and a write costs 70 µs on the loops and 20 µs on the writer threads. With the Java client and
every promise checked, one run on a loaded machine gave 97,000 (Zipf, first phase) and 124,000 (uniform), against 40,000 to 49,000 earlier.
On `archive` the loops are 55% busy instead of 75%; applying is 22% of that instead of 51%, and no wait for the write queue reached 1%.

## What each change gained

Unless a row says otherwise, these are single runs on a loaded machine, where throughput varied by 30% with the other load.

| Change | Gain by itself |
|---|---|
| `WriteQueue`: a thread writes to RocksDB and reads the replaced values. Only a reader of that chunk's digest waits for them. | Loop time for a uniform write from 131 to 62 µs, but throughput only from 59,000 to 68,000 |
| `RowDigestCache`: an overwrite of one of a server's last 500,000 or so rows reads nothing | Writer time for a uniform write from 71 to 35 µs. All of `peer` fits, with 262,144 rows a server; uniform keys over much more data gain nothing. |
| The router sends only the last of a key's waiting `SET`s (replaced by the next) | Zipf on one connection from 0.41 to about 0.8 times uniform. The hottest key had one write for each commit, and ordered replies made all keys wait. |
| [Chains of `SET`s](write-deduplication.md#chains-of-sets): all are sent at once | 0.95 to 1.02 times uniform on the idle machine. Combining also reached 103,000 and 109,000 in one quiet minute, so at the generator's limit the gain is unproven. |
| The router reads a deep pipeline at most every 200 µs | 4, 5 and 9% on the idle machine, for a prototype that paused after every read at a depth of 8. The final rule pauses only after a small read, and was not timed by itself. |

The simulator records a client's `SET` as complete no later than its successor, so the history checker verifies their order. With the shard's
chain check removed, seed 2 fails.

## One core

Three servers, each pinned to one core of the loaded machine, took 200,000 pipelined 256-byte `SET`s over 100,000 keys, twice. The six clusters
ran side by side. Cells give the CPU seconds of the loops and writer threads, for two clusters.

| Build | Cold | Warm |
|---|---|---|
| ebdf874 | 18.9, 21.8 | 12.3, 13.1 |
| With the write queue | 24.2, 24.3 | 10.9, 11.3 |
| Writing directly, the default on one core | 19.1, 25.1 | 9.2, 11.4 |

Before the digest cache, the queue cost 14.1 s against 12.1 s warm. With the queue, new keys were also 16 to 32% slower than at ebdf874 in
three noisy pairs; that was not repeated without it. Until C2 has compiled it, the cache's SHA-256 takes 10% of the loop.

## Tried without adopting

The first five alternated with the default every 100 ms within one run, which cancels other load.

| Option | Change in throughput |
|---|---|
| Propose only while fewer than 1 or 2 entries are unapplied, for at most 1 ms | -4 to +5% (idle machine) |
| Spin for 300 µs before blocking in `epoll_wait` | -1 to +5% (idle) |
| Poll the write queue every 5 ms instead of 1 ms | 0 to +6% (idle), and a drain would take five times as long |
| Sleep 50 or 150 µs after each turn | -7 to -25% (loaded) |
| A read delay of 500 µs | No better than 200 µs |
| Routers only on followers | -5 to +1% (idle), so a separate router thread was not built |

- **RocksDB options**, in thread CPU time for each random `get` of 1 KiB: 11 to 13 µs by default, with sorted keys, without cache fill or with
  huge pages; 10.8 with 4 KiB blocks; 10.2 with `multiGetAsList`; 8.1 with `mmap`. A `put` took 3.6 to 5.0 µs, batched or not. None came near
  not reading. `multiGetAsList` also reports an I/O error as a missing key.
- **Direct I/O for the log.** Twelve threads that each write 40 KB and sync took 1.96 ms when appending, 0.80 ms when overwriting, and 0.65 to
  0.76 ms with `O_DIRECT`. At peak the log already overwrites recycled segments.

## Wrong guesses and one fault

- Halving the loops' CPU time was expected to double throughput. It gained 15%, because threads then spent 15 to 20% of their time in the run
  queue of the shared machine. Only the idle machine showed the effect.
- BBR's pacing was suspected of delaying appends. `ss` showed pacing rates above 80 Gbit/s.
- The first write queue handed old values to the event loop, so an entry of many small `SET`s over 1 MiB rows retained all of them. The writer
  thread now reduces each to its digest. This was found by reading: 400 such writes on a 256 MiB heap did not exhaust it.

## Reads, large values and the first request

One run of `valkey-benchmark` through one router of a new `peer` cluster, on the loaded machine and under a profiler.

| Load | `SET` | `GET` |
|---|---|---|
| One connection, 16 bytes: p50 | 1.3 ms | 0.5 ms |
| One connection, 1 MB: p50 | 9.4 ms | 2.1 ms |
| 50 connections, 256 bytes | 16,600/s | 39,600/s |
| The same with pipelines of 16 | 71,700/s | 172,600/s |
| 16 connections, 1 MB | 565 MB/s | 1,160 MB/s |

A router's first `SET` took 14 to 41 ms. The router's largest cost is `send`, with 36%, which is one call for each batch of replies or requests.
The Java client read 166,000 rows of 1 KiB a second. Nothing here was changed.
