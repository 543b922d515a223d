# Where a stop's time goes on `archive`

## Problem

The median time to safe on `archive` was to fall from 19 to 10 ms, and from 39 to 20 under `kill -9`. It did not. This is the trace that shows why.

## Method

Each process appended its events, with the machine's monotonic clock, to one file, and logged its collections. The phases were 15 s of warm-up, 8 s with the balancer stopped, 14 s with 50 stops, and 9 s with 15 stops under `kill -9`,
all at 60,000 writes a second. The 19 nodes and the load shared a quiet 32-core virtual machine, and used 21 cores on average over the run, start and checks included.

**Each column is one run,** so differences below a quarter are not established. The runs waited 34, 65 and 7 CPU-seconds for their host. The medians of the stages do not add up to the total.

| Median (90th percentile), ms | Defaults | Without commit witnesses | `-Xms512m`, huge pages, 6 collector threads |
|---|---|---|---|
| From the operator to the leader's proposal | 3.7 (7.7) | 3.5 (9.1) | 3.7 (6.7) |
| The stop's commit | 4.5 (7.3) | 5.9 (9.9) | 4.0 (9.1) |
| Then a majority of the witness shards | 11.2 (17.7) | 9.6 (15.6) | 10.2 (16.3) |
| Meanwhile, the last shard applies its committed move | 15.8 (44.4) | 14.4 (26.4) | 11.0 (29.3) |
| The commit that closes that move | 2.2 (4.2) | 3.1 (6.0) | 2.0 (3.9) |
| The reply | 2.8 (5.7) | 2.6 (5.9) | 2.5 (6.4) |
| **Time to safe** | **32.6** | **32.9** | **25.9** |
| The same under `kill -9` | 50.6 | 64.9 | 41.8 |
| One directive: to its shard; commit; report | 0.7; 6.5; 1.1 | 0.9; 5.5; 1.3 | 0.8; 5.9; 1.1 |
| Stops that met a collection in some node, of 50 | 34 | 29 | 8 |
| Write p50 and p99, balancer stopped | 7.0, 34 | 6.9, 30 | 6.1, 30 |
| The same while chunks move and stops run | 12.2, 83 | 9.8, 56 | 8.3, 55 |

## What stands in the way

A directive commits as fast as a user's write does, in about 6 ms, where three idle servers take about 1. The drain waits for the slowest of many such commits, but the witness shards wait nearly as long beside it.
Without any drain a stop would still take about 22 ms, and 6.5 of those are the request and the reply, which are hardly any work. So the time is spent in the queues of a busy machine with one disk, in every stage, and no change to the drain can reach 10 ms.
What would help is cheaper writes, or a machine for each server.

| Option | Why not |
|---|---|
| Reply without the commit that closes the last move | It saves 2 ms, and a retry after a failover could differ ([stop-drain.md](stop-drain.md)). |
| Send directives ahead of other work | They already reach their shard in under 1 ms. |
| A larger initial heap for every node | It gave the third column, with 101 collections instead of 276, with 512 MiB for each node instead of 64. One run does not justify that. |

Wrong guess: the collector's pauses of 8 ms. Stops that met one took 34.4 ms, and the others 33.6. They lengthen only the tail: 72 against 42 ms at the 90th percentile.

## Commit witnesses

The simulator had predicted 34% more for a write's median. On these processes it was 1% with the balancer stopped and 24% while chunks moved, and the p99 was 15% and 49% higher. A directive's commit took 18% longer.
