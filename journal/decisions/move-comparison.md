# One scenario for every store

**Problem.** [The first comparison](peer-comparison.md) used drivers outside the repository. Each store had its own scenario, and no peer's rows were checked.
`scripts/compare-peers` gives every store the same rows, load and replica count, and verifies every row. [Benchmarks](../measurements/releases.md#other-stores-beside-050) has the method.

## The first runs

A 32-core AMD EPYC virtual machine with one disk ran nothing else, and dbdb1c3 alternated with 3e54d4f three times. The host withheld CPU time from the second
run of 3e54d4f (2,361 CPU-seconds in 604 s) and from the whole third round (about 800 each); the other runs lost at most 52. No run found a wrong row.
Cassandra and synced Valkey had 1 GiB of rows, so Cassandra copied as much as the others moved.

| Store | MiB/s | Write p99, ms: stopped; moving | CPU-s/GiB | Writes for each byte |
|---|---|---|---|---|
| dbdb1c3 | 188, 189, and no result within 120 s | 3.2, 3.6; 27, 25 | 44, 39 | 3.0, 3.0 |
| 3e54d4f | **6, 16, and not finished after 180 s** | 2.7, 3.7; 5.7, 7.0 | 482, 216 | 4.0, 3.0 |
| Cassandra 5.0.9, copy only | 137, 161 | 6.0, 6.0; 920, 549 | 21, 32 | 1.0, 1.0 |
| Kvrocks 2.14.0, unsynced | 148 | 0.6; 7.7 | 31 | 2.3 |
| Valkey 9.1.0 | 20 | 1.2; 25 | 57 | 2.3 |

3e54d4f keeps write p99 at twice the reference, but moves 12 to 30 times more slowly than dbdb1c3. The cause was not looked for; the first suspect is the pacer.
Its costs are small differences between large totals over a long time, and mean little.
Its slow runs used up the time limit of each round, which is why the other cells are missing.

Every driver has run on a heavily loaded machine with 256 MiB of rows and 200 writes a second, which shows only that it works:
unsynced Kvrocks and Valkey 88 MiB/s each, synced Kvrocks 75, synced Valkey 7 to 8, MongoDB 7.0.34 17, and 8.3.7 without replication 10.

## Small chunks, in the same rounds

`archive`, with 15 s of warm-up, 8 s stopped, 15 s of `rebalance` and 6 s of `moves-only`. All six runs passed their promise checks. The third round is the disturbed one.

| | dbdb1c3 | 3e54d4f |
|---|---|---|
| Moves a second under 60,000 writes a second | 1,306, 1,390, 1,057 | 4,990, 6,348, 1,784 |
| Write p50 meanwhile, ms | 3.2, 2.7, 25 | 7.9, 6.9, 40 |
| Write p99 meanwhile, ms | 29, 36, 1,572 | 34, 33, 155 |
| Moves a second without load | 15,277, 15,185, 5,628 | **7,640, 5,607, 3,420** |

## What was unfair at first

- Kvrocks seemed to move 13 to 15 MiB/s. Its log showed 83: the rest was the donor blocking for 6 s in `CLUSTERX SETSLOT`, probably one synced deletion for each slot.
  That call now follows the timing, since no other store's cleanup is timed.
- With `appendfsync always` Valkey imported at a tenth of its unsynced rate. So both slot stores also run unsynced, which is their best case and a weaker guarantee.
- Synced Kvrocks loaded 2,000 rows a second through pipelines, so its keys have tags and are loaded with `MSET`.

## Three runs of each peer

The same kind of machine, running nothing else, with the stores in turn. [Benchmarks](../measurements/releases.md#other-stores-beside-050) has the rates and latencies. No run found a wrong row.
Each run had a timeout, which the third run of unsynced Kvrocks (100 s) and all three of Cassandra with 1 GiB (150 s) exceeded; in which step was not recorded.
The host withheld 220 to 350 CPU-seconds from each round of Kvrocks and Cassandra, and under 3 from the others. MongoDB 8.3 was left out, because conda-forge has only a debug build.
