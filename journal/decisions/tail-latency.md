# The tail of time to safe

## Problem and method

On `archive`, time to safe missed its p99 targets without faults (39 ms), under step-downs (58 ms) and under `kill -9` (224 ms), and
writes stalled for 4 s after a reshard of all positions.

Temporary instrumentation put these on one clock: each command, each step of a failover, safepoints, fsyncs above 6 ms, *stalls* (the event
loop ignores a task for 5 ms) and *backlogs* (committed entries stay unapplied for 8 ms). Stacks were sampled on a loaded machine. The tables are
from an otherwise idle 32-core AMD EPYC virtual machine, with phases of 8 to 32 s after 15 s of warm-up. Every run passed its promise checks.
**Each configuration ran once or twice**, with under 100 commands, so the tables give maxima and support only large differences.

## Unbounded work in one turn

| Cause | Evidence | Change | Result |
|---|---|---|---|
| Every replica deleted 16 garbage ranges in every tick | 476 of 684 stall samples after a full reshard | `GarbageCollector`: one budget for the server, at most 1 ms every 3 ms | After a full reshard: 90th percentile stall from 33, 38, 36 to 14, 15, 11 ms; write p99 from 152, 147, 156 to 42, 67, 57 ms; longest write from 545-566 to 219-336 ms |
| A read after a range deletion sorts all tombstones again | RocksDB's source | Range deletions in batches, 250 ms apart | Not measured alone |
| A turn of copies was bounded in bytes, but sparse ranges cost seeks | 169 of 497 stall samples during reshards | At most 1 ms a turn and 32 extents a batch | With the next row: 90th percentile stall from 12, 23, 27 to 11, 11, 12 ms; write p99 from 54, 53, 54 to 30, 33, 33 ms; longest write from 186-282 to 121-138 ms |
| Scans bypassed the block cache, so adjacent seeks read each sorted run again | Seeks were 357 of those 476 samples | Scans fill the cache, except on snapshots | Alone, over 7 sorted runs: 47 to 19 µs of CPU a seek; a full scan is unchanged |

The 4 s stall followed a reshard of a map that minutes of balancing had fragmented. The short runs reproduced it only at 0.55 s.

## Failover after `kill -9`

Milliseconds after the kill, as median / maximum of about eight kills. "Lists" is the end of the new leader's first turn of directives, after
which it can read a command.

| Version | Closed | Vote begun | Elected | Leading | Lists | Slowest of 21 commands |
|---|---|---|---|---|---|---|
| Before (the servers' collector differed) | 21 / 24 | 33 / 41 | 39 / 49 | 44 / 57 | 54 / 63 | 76 |
| | 19 / 42 | 27 / 53 | 33 / 59 | 40 / 71 | 48 / 83 | 80 |
| | 20 / 26 | 30 / 41 | 34 / 51 | 37 / 56 | 56 / 109 | 110 |
| Warm-up, 32 lists a turn, local replica first | 24 / 53 | 30 / 58 | 33 / 61 | 36 / 65 | 39 / 70 | 38 |
| The same with huge pages, C1 alone, no copy admission | 14 / 22 | 16 / 38 | 18 / 49 | 23 / 52 | 28 / 54 | 44 |
| The same with huge pages and lower C1 thresholds | 13 / 19 | 17 / 26 | 21 / 33 | 25 / 37 | 28 / 41 | 152, which had drained for 46 ms before the kill |

- **`CoordinatorWarmUp`** runs crashes, stops and aborts on a simulated cluster, through the real HTTP pipeline, on a background thread for
  1.2 s. From the close to leading, the median fell from 17-23 to 9-12 ms. It replaces `TakeoverWarmUp`, which covered neither elections nor
  commands, and was 161 of the coordinators' 926 stall samples. It needs `fakes`, so it [lives in `cli`](package-layers.md#the-coordinators-warm-up).
- **32 lists a turn**, those with commits first, cut the new leader's first turn from 8-19 to 3-5 ms.
- **A coordinator gives an HTTP command to its own replica first.** Its client used to try the leader that it remembered. Not measured alone.
- **Huge pages** shorten the exit, because Linux frees pages before it closes sockets. Alone, from SIGKILL to the close: 25 and 48 ms (the second
  under a profiler), against 14 and 15 ms. Servers keep small pages, as [measured earlier](archive-performance.md).
- The defaults are the last row without `AlwaysPreTouch` and `MaxTenuringThreshold=0`: pre-touching would also run when a pause grows the heap.
  C1 alone was as fast, but has no intrinsics for TLS.
- On a loaded machine, reaching a safepoint took up to 161 ms. The inferred cause is a starved compiler thread, so coordinators
  compile at normal priority. Servers use nice 5, after the runs below.

## Copy admission by itself

Each cell has one run before and one after the bound on copy turns. The host withheld CPU time during the first run of the first row.

| Longest interval | Moves/s | Write p99 while rebalancing, ms | When stopped | Commands: p50 | Slowest of 95 |
|---|---|---|---|---|---|
| 8 ms (kept) | 651; 1,306 | 34; 21 | 31; 20 | 12; 8.2 | 31; 45 |
| 2 ms | 5,403; 5,367 | 20; 18 | 19; 36 | 10; 13 | 50; 46 |
| None | 13,907; 12,801 | 29; 31 | 30; 43 | 9.9; 11 | 49; 59 |

On an idle machine admission buys no write p99, and costs nine tenths of the moves. In the second runs the third slowest stop took 20, 24 and
42 ms, as more committed moves meet a backlogged server. Time to safe comes first, so the constant stays; 2 ms is the candidate for a longer comparison.

## All changes together

Two alternating runs each, in ms. The step-down phase followed a reshard of all positions.

| Nice value of the servers' compiler | No fault: slowest of 56 commands | Step-down: of 9 | `kill -9`: of 15 | Longest write without a fault | The same after the reshard |
|---|---|---|---|---|---|
| 19 | 29; 31 | 22; 13 | 49; 51 | 204; 133 | 140; 487, with a 141 ms stall of the driver |
| 5 | 18; 27 | 24; 45 | 57; 48 | 120; 109 | 127; 123 |

Without faults, time to safe still misses 25 ms, and the longest write misses 100 ms. The three stops above 25 ms took 8 to 12 ms to reach the
coordinator's logic, against the usual 1 to 3.

## What failed or remains

- **Collectors.** Server pauses were 2.9 / 5.0 ms (median / 90th percentile), 2.5 / 5.0 ms without survivor spaces and 2.1 / 3.1 ms with the serial
  collector, which pauses twice as often and collects its old generation in one pause. The slowest stops took 71, 157 and 90 ms. Pauses were a wrong guess.
- **Checkpoints** were another: none of 17 backlogs on a loaded machine began within 1 s of the start of that server's checkpoint.
- **Backlogs** overlap most stops above 35 ms. They last up to 230 ms, and occur two to six times a second over 16 servers with the balancer stopped.
  Their cause is not established. Later runs on a loaded machine, with the [faster write path](write-path.md), had 17 and 2 in 18 s, which I took for a
  cure. The final runs had 55 to 110 in 18 s with moves. Page faults on fresh memory are the untested suspect.
- **Disk stalls** of 10 to 38 ms hit many nodes at once, and explain most other stops above 25 ms. Fsyncs above 6 ms are usually several times as frequent
  in phases with reshards. Direct I/O for the log was not tried.
