# Figures of releases 0.2.0 to 0.6.2

[Performance](../../docs/performance.md) has the method, and the present figures.

## One build against another

`scripts/compare-builds` ran on a 32-core AMD EPYC virtual machine with one disk, which ran nothing else. Cells list every run.

The builds took turns, and every `archive` run passed its promise checks. They are commits dbdb1c3, e40c0ae, 3498a5c2 and 0ff75cdd. The last two ran on another day.
The first runs of 0.2.0, 0.3.0 and 0.6.2 waited 169, 95 and 76 CPU-seconds for the host, and the others at most 26. `reads` last ran on 07973046, shortly before 0.5.0.

| `archive` | 0.2.0 | 0.3.0 | 0.5.0 | 0.6.2 |
|---|---|---|---|---|
| Peak writes a second, thousands | 324; 417; 370 | 243; 277; 262 | 175; 204; 254 | 176; 185; 220 |
| Moves a second without load | 12,927; 16,234; 15,368 | 9,260; 9,645; 9,741 | 13,240; 11,675; 12,976 | 6,790; 9,819; 9,613 |
| Moves a second under load | 1,090; 1,516; 1,406 | 6,217; 8,190; 8,348 | 7,916; 7,591; 9,278 | 3,947; 5,993; 5,811 |
| Write p50 meanwhile, ms | 8.0; 1.9; 2.4 | 8.2; 4.6; 4.5 | 7.8; 5.2; 3.7 | 11.9; 6.7; 6.7 |
| Write p50 when stopped, ms | 2.7; 1.7; 2.1 | 2.2; 2.1; 4.4 | 2.4; 2.8; 2.2 | 6.1; 4.4; 4.1 |
| Write p99 meanwhile, ms | 592; 30; 67 | 37; 42; 37 | 34; 30; 24 | 56; 31; 35 |
| Write p99 when stopped, ms | 24; 26; 48 | 23; 24; 16 | 26; 15; 10 | 22; 13; 45 |
| Time to safe p50, ms | 14; 5.8; 7.7 | 22; 21; 18 | 14; 12; 14 | 25; 19; 19 |
| The same under `kill -9`, ms | 15; 10; 13 | 29; 29; 33 | 42; 32; 23 | 34; 54; 39 |

| `reads` | 0.2.0 | 0.3.0 | 0.5.0 |
|---|---|---|---|
| `GET`s a second, thousands | 66; 80; 51 | 27; 32; 33 | 87; 97; 87 |

Under load 0.6.2 moves four times as many chunks as 0.2.0, but **is slower in peak writes, median write latency and time to safe,** and misses the target of 10,000 moves a second.
By the medians, the fixes since 0.5.0 cost 9% of its peak writes, 27% of its moves, about 2 ms of write p50 and 6 ms of time to safe. An earlier [comparison](../decisions/final-check-0.6.2.md#cost) gave up to 37% of the moves, so these figures are noisy. No single fix was timed alone; by reasoning, most of it is the log's [second sync](../bugs/torn-1.md).

## Moves of releases 0.2.0 to 0.4.0

These are runs of `scripts/compare-peers`.

| Store | Rows, GiB | MiB/s | Write p99 when stopped, ms | While moving | CPU-s/GiB | Writes/byte |
|---|---|---|---|---|---|---|
| Shardfence 0.4.0, `--latency-budget 1ms` | 1 | 32 | 3.7 | 6.5 | 35 | 0.9 |
| Shardfence 0.4.0, `--latency-budget unlimited` | 1 | 224 | 4.2 | 16.5 | 32 | 1.0 |
| Shardfence 0.3.0 | 0.5 | 12 | 4.1 | 6.0 | 364 | 1.6 |
| Shardfence 0.2.0 | 1 | 137, 158 | 4.0, 3.7 | 59, 35 | 56, 43 | 2.3 |

## Placement and repair

These figures are from development builds of 0.5.0.

`RandomClustersTest` runs real coordinators against fake servers. With `-Dshardfence.placement.seeds=1000`, all 3,000 clusters stopped changing, and no disk filled.

| Clusters | Bytes moved, over the least that gives the same result |
|---|---|
| Disks that differ threefold, with growth, a new server and a lost one. Every server ends within 5%. | 1.03 |
| Equal disks at 70 to 85%, with a server that is lost and returns | 1.06 |
| Disks that differ 13-fold, with uneven zones, hosts and chunks | 1.18 |

These repairs ran on 12 virtual machines of 4 cores, with links of 100 to 150 MiB/s, beside the 6,000 writes a second of `bench --workload dense`. They are single runs, and the machines' speeds vary.

| Layout | Lost rows, GiB | Rebuilt in, s | MiB/s |
|---|---|---|---|
| 12 shards | 1.0 | 12.5 | 82 |
| 36 shards | 2.0 | 22 | 94 |
| 36 shards, without writes, `--latency-budget unlimited` | 2.2 | 10 | 225 |
| 12 shards on disks of 3.1 to 5.9 GiB, 61 to 70% full before and 68 to 79% afterwards | 2.6 | 59 | 45 |

At 999 servers a plan takes up to a second of a background thread, and no stop waits for it. A stop can wait for one pass over the servers: 10 to 19 ms at p99 and at most 56 ms, on a busy machine.

## Storage

The figures are from development builds of 0.5.0, unless a row names another version. The first table has single runs of [`bench --workload beyond-memory`](../../docs/reference/bench.md#full-chunks), at lower rates, on three virtual machines with one core and 4 GiB. Each held every row, with the default budget of
about 1,000 MiB. Their processors and their tunnelled network vary in speed, and dominate the times.

| On each server | 1.2 GiB of rows | 12 GiB |
|---|---|---|
| Loading | 120 s | 1,705 s, with no refused write |
| From `kill -9` until the port is open, 9 starts | 3.4 to 7.0 s | 3.8 to 6.4 s |
| Resident memory outside the Java heap | 848 to 862 MiB | 1,031 to 1,132 MiB |
| 500 uniform reads a second, p50 and p99 | 9.5 and 144 ms | 7.2 and 37 ms |
| Outage of an upgrade from 0.3.0, until all shards take writes; three runs, on four cores | 3.8 to 4.6 s | 4.3 to 4.6 s |

| Other runs | Result |
|---|---|
| Rows on 79% of an 8 GiB disk, and 5,000 uniform overwrites a second for 240 s; four cores, 1 GiB resident | No write refused; p99 29 ms, longest 151 ms; at least 9% free |
| One of those servers loses its power for good | Its replicas were rebuilt elsewhere 155 s later, and every row was right |
| Three of four servers lose their power, twice, during reshards and a rebuild | Every row and acknowledged write read back. The rebuild went on from its checkpoint. |
| 2 GiB of JSON payments, on one machine, with 0.3.0 | 0.24 bytes on disk for each byte, with the log (at ZSTD level 1; the level in use makes tables 30% larger) |
| 13,500 copies of 1 MiB, over the same bytes written directly (`StateStoreBenchmark copies` and `direct`) | 1.46 times the files, and the same CPU time for overwrites and for reads |
