# Small moves: rate, time to safe and users' latency

**Problem.** Against 0.2.0, version 0.3.0 made half as many moves without load on `archive`, and doubled both write p50 under moves and the time to safe. Rebalancing a million tiny
chunks on six servers raised write p99 from 2 ms to between 8 and 32, because the pacer counted only bytes.

**The limit.** A move holds its slot through six commits, so 250 slots and commits of 1 ms allow about 40,000 moves a second. Under load a commit takes 3 ms, which allows 14,000.

## Profiles

async-profiler on 0.3.0, on a busy machine, so only shares count. The event loops' profile is flat: without load, 28% is system calls and 9% applies directives. A move's cost is its
Raft rounds, not its rows. Three things stood out:

| Finding | Change | Gain by itself |
|---|---|---|
| Each snapshot scanned the whole open batch: 35% of the store threads' time with a million tiny chunks, and 10% on `archive` | The writer indexes the batch once | Not timed alone |
| A leader scanned all chunk sizes once a second: about 125 ms a second over all leaders of that workload | `LargestChunks` visits only the chunks above the bound | Not timed alone |
| Reading the writer showed that an ingestion waits there for a running compaction, and every snapshot behind it. In slow phases the time from a move's opening until it caught up was 41 ms instead of 13, and that of large chunks 1,100 instead of 67 | The wait ends when page reads queue | Not timed alone |

## Bursts

One quiet 32-core machine. Variants were switched between phases of 3 to 5 s of a run, so each cell is one short phase, and the stalls above hit some of them.
All runs passed their promise checks. The balancer refilled when a whole burst of slots was free.

| `archive` | Moves/s under load | Write p50, ms | Moves/s without load | Time to safe p50, ms |
|---|---|---|---|---|
| 0.2.0 | 1,222 | 4.5 | 11,352 | 13.4 |
| Bursts of 16, as in 0.3.0 | 6,386 | 7.1 | 12,921 | 19.9 |
| **Chosen:** 31 | 8,282; 10,664 | 4.7; 3.2 | 14,489 | 12.3 |
| 41 | 10,097 | 3.3 | | 11.8 |
| 62 | 9,265 | 3.9 | 10,090 | 10.2 |
| 16, frozen together | 7,295 | 5.9 | 13,404 | |
| 31, frozen together | 9,613; 3,816 | 3.7; 4.3 | 15,292; 7,940 | 13.3 |
| 62, frozen together | 5,026 | 4.3 | 9,614 | 9.7 |

The run with 31 and 41 had six page threads and a 256 MiB initial heap. Its twin with the defaults lost 139 CPU-seconds to the host, and gave 4,758 and 6,353 moves a second; so those two settings are untested.
Fewer, larger bursts need fewer Raft rounds, and a stop waits for fewer shards. With 62 only four bursts run, and their stages no longer overlap.
I expected freezing a burst together to win. It makes every move wait for the burst's slowest page read, and was dropped.

## A share of the event loop

Six servers, 12 shards, a million chunks, 500,000 rows and 5,000 writes a second, on the same machine. Write p99 without moves was 3 to 4 ms.

| Limit | Moves/s | Write p99, ms |
|---|---|---|
| 0.2.0 (2 ms without moves) | 1,514 | 3 |
| None, bursts of 16 | 13,064 | 28 |
| None, bursts of 31 | 16,339 | 8 |
| 2,000 starts a second on each server | 5,173 | 4 |
| 20% of the loop | 16,319 | 8 |
| **Chosen:** 10%, from the default budget of 5 ms | 9,415; 9,055 | 6; 6 |
| 5% | 4,181; 4,550 | 5; 5 |
| 2% | 1,680 | 4 |

A fixed rate works too, but a share of time also holds on a slower core and in cold code. Catching up is not charged, or a reshard under heavy writes would fall behind and slow them.

`CopyScheduler` keeps its adaptive window. It is what lets batches pass a link on which a fixed window would time out, and a delay target [starved copies](copy-window.md), because a batch's round trip includes a commit.

## Chunks of 190 KiB

They travel in the log, 1 MiB at a time from each donor. On the same six servers write p99 was 8 ms without moves; 17 and 22 ms at 215 and 310 moves a second with the default; 15 ms at 182 with a share of 5%; and 127 ms
at 342 without a limit. In the 2 s after that last phase it was 260 ms at a low CPU use, which suggests a write stall of the store.

## Peak writes

No single cause was found. With 0.3.0's store the loop also keeps the overlay (1.5% of its time), the size samples (3.7%) and the prefetch of conditional writes (4.3%), but no longer 0.2.0's row digests.
Neither an unlimited background rate nor batches of 50 or 1,000 ms changed the peak beyond its noise: 179,000 to 214,000 writes a second, against 233,000 for 0.2.0 in the same sitting.
Those peaks followed several times as many moves as 0.2.0's, which fragment the map, so `scripts/compare-builds` measures the peak first.

## The alternating runs

The first two rounds in [Benchmarks](../measurements/releases.md#one-build-against-another) lost 1,987 and 584 CPU-seconds to the host, in about 310 s each. Their 0.4.0 is commit ba0e358e with a trial
limit of 250 KB on the rows that a server's scans have in flight. That limit was meant for the chunks of 190 KiB, was not timed on them, and is not in the product.
The third round, of b268b1f4, lost 314 CPU-seconds in 200 s. All three are well below the tuning run that lost 7: 236,000 writes and 8,282 to 10,664 moves a second under load.

Every first `archive` run on a new virtual machine lost much time, and the later ones less. The loss may thus be the host's page faults for memory that is touched for the first time. That would penalize
whichever build runs first (0.4.0, in the third round) or uses more memory. This is not verified, and neither is a regression after the tuning run excluded. Discard one round before measuring again.

## Version 0.5.0

[peak-writes.md](peak-writes.md) has the runs. A burst's [page reads return together](point-reads.md#pages), and with that, bursts of 50 cost less than those of 31. Between ticks only whole bursts open,
and they open in the log entry that commits their predecessors.

Not built: freezing a tiny chunk as its move opens would save two of its shard commits. But users would then wait for a recipient that has not yet shown that it accepts rows, and no pacing could apply.

## Version 0.7.0: a move covers a run of chunks

Seven commits of 7 ms for each of 250 slots allow about 5,000 moves a second, and the target was 15,000 chunks.

| Option | Verdict |
|---|---|
| Save commits: read the first batch without a log entry, or freeze at the opening | At most two of seven, so 7,000 a second |
| More slots | The operator's setting. Each slot lengthens every list, report and stop, and the event loops' cost is for each move. |
| **One move for several adjacent chunks** | Chosen. A reshard's copies have many chunks already, so no shard changes, and the model's actions take sets of chunks. The search `runs-of-chunks` adds a balancer that opens them. |

A run ends at eight chunks, at 64 KiB, and where a further chunk would not have got a move of its own. A freeze blocks all chunks of its move, so the length also follows the chunk count:
250 moves never cover more than 1% of the chunks. The simulator's maps are too small for that rule, and use runs after a split. Drains [followed](../bugs/starved-drain.md).

The load of the moves in a server's queue counts the fixed cost once for each move. Counted for each chunk, it would by arithmetic have cut bursts from 50 moves to 8.
`archive` now uses up its imbalance within a phase, and renews it.

Six servers, 12 shards, 1.8 million chunks, 500,000 keys and 5,000 writes a second, on a quiet machine with 32 cores. The builds took turns, and every run kept its promises.
The second build also has other changes. Each phase lasted 4 to 6 s.

| | 296d377c | 7f16f2b4 |
|---|---|---|
| Chunks a second: in the first 6 s | 3,599; 3,555; 3,638 | 25,115; 25,046; 25,854 |
| In the next 6 s | 6,198; 5,402; 5,289 | 37,634; 39,565; 37,433 |
| Write p99 then, ms | 15.0; 14.9; 15.3 | 18.0; 20.6; 15.8 |
| Write p99 when stopped, ms | 5.3; 5.1; 7.5 | 9.6; 6.2; 7.2 |
| Median time to safe, of ten stops, ms | 11.3; 14.7; 10.9 | 12.5; 14.9; 12.3 |

The rate of moves fell by about 15%, and each carries eight chunks. The latency bound is missed as before, by 3 to 9 ms: a move's cost on the event loops has not changed. `archive` itself was not run.
