# Figures of earlier releases and builds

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

The figures are from development builds of 0.5.0, unless a row names another version. The first table has single runs of [`bench --workload beyond-memory`](../../verification/bench/README.md#full-chunks), at lower rates, on three virtual machines with one core and 4 GiB. Each held every row, with the default budget of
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

## Backups of 0.5.0

A development build of 0.5.0 on the [`dense` layout](../../verification/bench/README.md#full-chunks): 12 virtual machines of 4 cores with TLS, and 8 GiB of incompressible rows of 1 KiB, at first on six of them.
The repository is SeaweedFS on one more machine, to which `curl` on all servers writes 230 to 280 MiB/s, and from which it reads 320 to 400.
64 clients each write one row at a time, about 5,000 a second in all. Each figure is one run, and includes the start of the command.

| Command | Time | Hold, ms | Write p99 before, ms | During | Longest write | Size |
|---|---|---|---|---|---|---|
| Full backup | 73 s, 112 MiB/s | 281 | 24 | 31 | 73 | |
| Incremental, after 4.7% of the rows changed | 19 s | 183 | 23 | 25 | 55 | 4.2% |
| `backup --output` | 66 s, 122 MiB/s | 188 | 22 | 33 | 81 | |
| Full, during a rebalance; a server is killed | 62 s, 131 MiB/s | 254 | 33 | 45 | 424 | |
| Two incremental ones, during reshards, with that server dead | 37 and 29 s | 204, 201 | 30, 43 | 34, 45 | 126, 154 | 3.3%, 3.5% |
| 400 shards, 1.8 million chunks and few rows: three full backups | 9 to 13 s | 305 to 413 | 28 to 30 | 35 to 42 | 75 to 141 | |
| The same: `backup --output` | 4 s | 281 | 29 | 65 | 400 | |

During the three backups with moves, the coordinator's leader also changed about every 5 s. Each of them was restored into 8 shards on the same machines, in
48 to 50 s (about 165 MiB/s), and then held exactly the clients' writes up to one instant. `export --key` took 2 s.

## Transfers of 0.5.0

Development builds of 0.5.0 ran the [`dense` workloads](../../verification/bench/README.md#full-chunks) on virtual machines with TLS, default settings and incompressible rows. Each figure is one run, and every run passed its checks.
The machines lose processor time to their neighbours, so the p99 when stopped differs between runs. [The journal](../decisions/slow-pairs.md) has the bottlenecks.
The present version has [slower writes](#one-build-against-another), and was not measured on these machines.

| 12 servers of 4 cores, 6,000 writes/s | MiB/s into each recipient | Target | Write p99 in ms: stopped | Moving |
|---|---|---|---|---|
| A rebalance | 118, 129, 168, 144 | 110 | 25, 18, 19, 14 | 46, 35, 36, 32 |
| Disks capped at 60 MiB/s | 34 | 40 | 19 | 21 |
| Links capped at 300 Mbit/s | 27 | 24 | 41 | 78 |
| On 12 noisier machines: a rebalance | 84 | 110 | 41 | 60 |
| A reshard, whose dry run was 9% too short | 78 | 110 | 41 | 60 |
| A rebalance with a stop every 4 s, and leader changes | 79 | | 41 | 48 |
| A rebalance without load | 147 | 130 | | |

Without a cap, a recipient spends 5 to 9 CPU-seconds for each GiB, and writes each byte 1.0 to 1.2 times.

| `--latency-budget`, on the first 12 servers | MiB/s into each recipient | Write p99 in ms: stopped | Moving |
|---|---|---|---|
| 1 ms | 57 | 14 | 20 |
| 2.5 ms | 132 | 19 | 26 |
| 5 ms, the default | 168, 144 | 19, 14 | 36, 32 |
| `unlimited` | 131 | 15 | 89 |

400 one-core servers rebalanced 134 GiB under 60,000 writes a second, with 250 moves at once. The latency is that of one of ten loaders, and was 41 ms when stopped.

| Part of the rebalance | MiB/s, against a target of 1,500 | Write p99 in ms |
|---|---|---|
| The first 52 s | 1,242 | 62 |
| The next 35 s, with stops and leader changes | 1,037 | 61 |
| All of it: 96% in two minutes, and the rest in one | About 750 | |

## Simulated failover of 0.6.1

These are simulated times from the fault until the next coordinator leader has committed, as median / p99 of 500 runs. A round trip and a log commit each take 0.2 to 1 ms.
They are the `ADAPTIVE` rows of `FailureDetectionScenario.main` in the module's tests, at version 0.6.1.

| Conditions | Step-down | `kill -9` | Silent leader | False elections in 5 h |
|---|---|---|---|---|
| Quiet | 3 / 5 ms | 3 / 5 ms | 348 / 372 ms | 0 |
| Pauses up to 250 ms, disk stalls of 300 ms | 3 / 31 ms | 3 / 189 ms | 368 / 574 ms | 0 |
| Pauses up to 600 ms, disk stalls of 300 ms | 3 / 83 ms | 3 / 440 ms | 683 / 1,407 ms | 54 |
| 200 ms round trip, 1% loss | 713 / 1,391 ms | 871 / 2,106 ms | 2,037 / 3,679 ms | 0 |

## Storage at 280 GiB a shard

The journal has [runs of 0.5.0](releases.md#storage) with up to 12 GiB on a server of 4 GiB of memory, which started in 3.8 to 6.4 s.

**At 280 GiB a shard,** or 840 GiB a server, which is computed and not measured:

| | Estimate |
|---|---|
| Start, and the outage of an upgrade from 0.3.0 | About 40,000 files are listed, and no row is read. The mean outage grew by 0.3 s over 11 GiB, which is within its noise. If that growth is real, it gives 27 s. |
| Memory | The budget, plus the JVM's own. Indexes take about 1.5 GiB and filters 0.1 GiB, so a budget of 8 GiB holds them. |
| A read that misses the cache | One disk read, as at 12 GiB, if its file is open and its index cached. About five if neither is; 16,384 files stay open. |

## Loads of a development build of 0.7.0

Six just-started servers on one machine of 32 cores, with JSON rows and without TLS or users: the `import` and `restore` steps of [`scripts/measure-jobs`](../../docs/performance.md#jobs), without its updates in between.
Each figure is one run, and includes the start of the command. Bytes written are those of all replicas and logs on the nodes, for each byte of keys and values.

| Job | Rows, MiB | MiB/s | CPU-s/GiB: nodes | Command | Bytes written |
|---|---|---|---|---|---|
| Restore | 800 | 242 | 43 | 5.8 | 0.80 |
| Restore | 4,000 | 534 | 30 | 1.4 | 0.80 |
| Import, into three of the servers | 800 | 87 | 59 | 69 | 0.80 |
| Import, into three of the servers | 4,000 | 183 | 39 | 40 | 0.80 |

## Copysets of a development build of 0.7.0

`CopysetsTest` runs real coordinators against fake servers in three zones. These are its results with `-Dshardfence.copysets.servers=400`, so with 4,000 shards. Sources are the leaders of the moved shards.

| Change | Sources | Recipients | Replicas copied; least possible | Chunk moves, in replicas | Copysets of a server: mean, most |
|---|---|---|---|---|---|
| None | | | | 0 | 9.7, 10 |
| One server dies | 16 | 30 | 30; 30 | 0 | 9.8, 13 |
| 40 servers are added | 400 | 40 | 1,080; 1,080 | 0 | 12.0, 26 |
| 40 servers are removed | 303 | 360 | 1,233; 1,200 | 0 | 12.0, 15 |

Placing 10,000 shards on 1,000 servers takes 0.25 s.

The journal has [runs of 0.5.0](releases.md#placement-and-repair) on random clusters, and of repairs on virtual machines.

## The simulation campaign of 0.6.2

Seeds 4,000,001 to 4,100,000 ran with the simulated code of version 0.6.2, liveness included, and every probe was hit. All pass but 4,058,001, in which the liveness phase [waits for a removed node](../decisions/final-check-0.6.2.md#the-failures). One seed of an earlier campaign [exceeded the limit on wrong disks](../bugs/consensus-9.md).

## Earlier builds of 0.7.0

These were the manual's figures before the last runs of 0.7.0, with their methods. They ran on a 32-core AMD EPYC virtual machine with one disk, which ran nothing else.

### `archive` at b3a79884

```sh
scripts/compare-builds                                            # this checkout, about five minutes
scripts/compare-builds ./shardfence ../old/shardfence --rounds 3  # any builds from 0.2.0 on, in turn
```

| `--part` | Runs |
|---|---|
| `archive` | 400 shards of three replicas on 16 servers, 1.8 million tiny chunks and 60,000 Zipf writes a second, in phases of 4 to 15 s. The peak is a closed loop with 4,096 operations pending. |
| `reads` | `redis-benchmark -t get -c 64 -P 16` on one unreplicated server with 2 GiB of 1 KiB rows |
| `moves` | The scenario of the next section |

0.7.0 (b3a79884) took turns with 0.6.2, and every run passed its promise checks. Its write p99 when stopped is 4 ms higher. That build moved one chunk in each move. With up to eight, six servers under 5,000 writes a second move [37,400 to 39,600 tiny chunks a second](../decisions/small-moves.md#version-070-a-move-covers-a-run-of-chunks) instead of 5,300 to 6,200.
The other ranges overlap. [The journal](../decisions/cost-of-explicit-history.md) has the details, and the figures of [earlier releases](releases.md).

| `archive` | 0.6.2 | 0.7.0 |
|---|---|---|
| Peak writes a second, thousands | 131; 181; 211 | 160; 184; 165 |
| Moves a second without load | 7,189; 8,321; 8,838 | 6,478; 7,122; 6,333 |
| Moves a second under load | 4,877; 5,029; 5,505 | 3,751; 4,244; 3,158 |
| Write p50 meanwhile, ms | 14.0; 8.7; 7.2 | 14.1; 7.1; 10.5 |
| Write p99 meanwhile, ms | 66; 47; 38 | 66; 44; 56 |
| Write p50 when stopped, ms | 8.1; 5.7; 4.4 | 6.6; 4.8; 5.6 |
| Write p99 when stopped, ms | 24.0; 17.8; 23.9 | 28.8; 27.4; 28.0 |
| Time to safe p50, ms | 27; 24; 21 | 23; 23; 22 |
| The same under `kill -9`, ms | 42; 46; 25 | 55; 48; 38 |

The journal has the profiles of [writes](../decisions/peak-writes.md) and [reads](../decisions/point-reads.md), and [the rate of tiny chunks against write latency](../decisions/small-moves.md).

### Serving, in single runs

```sh
scripts/measure-serving                                       # Shardfence, Valkey and Kvrocks with one and three replicas, about 30 minutes
scripts/measure-serving shardfence:3 --cases set --explain    # also the latency and the busy threads
scripts/measure-serving shardfence:1 --tls --value-bytes 4096
```

Each server has 8 cores. 64 RESP connections use a million rows of 256 incompressible bytes, with uniform keys, and a pipeline has 16 commands. Every write is synced before its reply, and with three replicas it waits for another one.
The generator checks the bytes of every value, and that it is no older than its key's last acknowledged write.

Each cell is **one run of 3 to 6 s,** in thousands a second, and every answer was right. The stores with one replica ran two at a time, on separate cores and one disk.
On another machine of the same type, Shardfence reached 1,005 pipelined `GET`s and 169 `SET`s.

| | Shardfence | With TLS | Valkey 9.1 | Kvrocks 2.14 |
|---|---|---|---|---|
| One replica: `GET`, pipelined | 872 | 664 | 566 | 491 |
| `GET`, one at a time | 147 | 110 | 62 | 187 |
| `SET`, pipelined | 114 | 109 | 146 | 7 |
| `SET`, one at a time | 24 | 25 | 23 | 7 |
| Three replicas: `SET`, pipelined | 101 | | 110 | 8 |
| `GET`, pipelined | 165 | | 550 | 596 |
| `SET` p50 and p99 at 5,000 a second, ms | 1.4, 4.9 | | 2.5, 3.0 | 4.4, 7.7 |

Only Shardfence confirms its leadership for reads. With three replicas, two thirds of its reads go to another server, and so pass through both servers' logic threads. Valkey ran without I/O threads.
[The journal](../decisions/router-threads.md#what-stands-in-the-way) says what limits the rates.

A server that has 8 cores to itself reads about a fifth faster, and writes about a tenth faster, with `SHARDFENCE_NODE_OPTS='-XX:FreqInlineSize=325 -XX:MaxInlineLevel=15 -XX:InlineSmallCode=2500'`. On few or shared cores the compiler then takes too much time.
`-Dshardfence.resp.threadCount=N` sets the number of [router threads](../../docs/internals/architecture.md#threads-and-storage), where 0 leaves the connections on the logic thread.

### Jobs at 1287c455

```sh
scripts/measure-jobs                                  # this checkout, with 4,000 MiB of rows
scripts/measure-jobs --rows-mib 800 4000 --tls        # also the slope between two sizes, which leaves out fixed costs
scripts/measure-jobs ../old/shardfence --jobs move    # any build from 0.6.2 on; 0.6.2 needs --no-verify-new
scripts/measure-jobs --jobs move --explain move       # also where the time of that row went
scripts/measure-jobs --jobs abort                     # a reshard of at least 2 GiB, and write latency after the OK of its abort
scripts/measure-jobs --loaded-cache /var/tmp/loaded   # later runs restart a copy of the loaded cluster, and so begin with cold code
```

It imports JSON payments of about 450 bytes, which the store compresses four times, into three of six servers, and overwrites an eighth of them. It then measures a full backup, its verification, backups after changes
of 0.1% and 2% of the rows, the move of half of the chunks, the repair of a killed server, and a restore into a new cluster. Meanwhile a client writes 900 rows a second, each timed from the instant at which it was due.
It compares every row of both clusters with the expected one, and exits 1 for a wrong row or a failed write.

Bytes are those of keys and values, counted once: the moved or lost ones for a move or a repair, and all of them otherwise. CPU time and disk bytes are those of all nodes, until the compactions after the job have ended.
The CPU time of the client's writes is subtracted. `cli/GiB` is the command's own, and `log/B` what the Raft logs write.
`--explain` prints the rate that the disk would allow, when half and nine tenths of the moves had committed, the CPU time and the mean states of the threads, the device's queue and the duration of a sync, and write p99 for each 250 ms.

0.6.2 and 0.7.0 (1287c455) took turns with `--rows-mib 700 --jobs backup repair --merge-wait 4`, three times each. No row was wrong, and no write failed. Cells are the median and the range. CPU time includes the command's.
These jobs last 1 to 21 s, so fixed costs weigh heavily. Write p99 without a job was 4 to 8 ms.

| Job | MiB/s: 0.6.2 | 0.7.0 | CPU-s/GiB: 0.6.2 | 0.7.0 | Write p99, ms: 0.6.2 | 0.7.0 |
|---|---|---|---|---|---|---|
| Import | 41 (33–42) | 88 (83–106) | 205 (195–239) | 117 (97–130) | | |
| Full backup | 189 (184–232) | 193 (162–197) | 19 (17–19) | 26 (26–35) | 15 (14–31) | 20 (17–23) |
| Its verification | 364 (206–413) | 606 (466–649) | 12 (12–16) | 6.8 (6.2–11) | 5 (5–7) | 10 (8–15) |
| Backup after 0.1% | 235 (209–253) | 660 (492–720) | 8.7 (8.1–8.8) | 3.7 (3.6–7.8) | 8 (8–9) | 13 (10–15) |
| Backup after 2% | 233 (196–264) | 542 (449–636) | 8.8 (7.4–9.3) | 5.1 (3.7–7.5) | 8 (8–9) | 13 (10–22) |
| Chunk moves | 247 (197–271) | 251 (214–255) | 85 (80–104) | 72 (67–115) | 57 (37–62) | 63 (47–78) |
| Repair | 65 (62–76) | 103 (95–114) | 15 (11–25) | 26 (21–40) | 9 (8–13) | 14 (14–15) |

The backup after 2% reads at most 0.02 bytes for each byte of the store, and 0.6.2 read 0.9 to 1.1. **A full backup and a repair take more CPU time than in 0.6.2,** and both now read their rows on a second replica too. Chunk moves differ by less than the noise.

#### Chunk moves

`scripts/measure-jobs --jobs move --rows-mib 4000 --merge-wait 6 --loaded-cache DIR --explain move` moves 2,000 MiB in each process's first move, without TLS. The machine has 32 AMD EPYC cores, and one disk that reads about
2,400 MiB/s and writes 1,300 to 2,800. These are the median and range of three runs of commit 2ec706a7. No row was wrong.

| | Measured | Target |
|---|---|---|
| MiB/s, including 0.3 s for the `start` command | 460 (451–525); the disk allows 570 to 680 | 1,200 |
| CPU-s/GiB, including the reclamation after the move | 38 (33–44), of which exports 16 | 15 |
| Bytes written for each byte | 1.03 (1.00–1.22) | 1.0 |
| Write p99 in ms, which is 4.9 to 6.1 when idle | 23 (22–36) | 5 more than idle |
| The last tenth of the commits, as a share of the time | At most 3% | 15% |

The following rows are single runs that did not compare the rows. On a disk that six servers share, the budget changes little, and no setting meets the latency target.

| | MiB/s | Write p99, ms |
|---|---|---|
| `--latency-budget 1ms` | 444 | 20 |
| `--latency-budget unlimited` | 559 | 33 |
| A reshard to one shard (`--jobs abort`), until a third was copied | 344 | 14 |
| From 1 to 2 s after the OK of its abort; the next 8 s | | 3.9; 5.7 |

### A start of 400 server processes

```sh
scripts/measure-large-start                                  # this checkout; about four minutes and 65 GiB of memory
scripts/measure-large-start ../old/shardfence --servers 200  # any build, at another size
```

It runs `local up --coordinators 5 --servers 400 --shards 400 --initial-shards 300 --chunks 1800000`, so the balancer moves empty chunks from the start. It then times three stops over HTTP,
each during moves: after the start, after a `SIGSTOP` of all coordinators for 5 s, and after a `SIGKILL` of their leader. After each it watches the term for 10 s.
It exits 1 if the start exceeds `--start-timeout` or a stop is not acknowledged.

The 405 JVMs saturate 32 cores, mostly with cold code and its compilation. So this shows whether [overloaded coordinators](../../docs/internals/architecture.md#an-overloaded-coordinator) recover, and not how long a stop takes on separate machines.

| Figure | 0.7.0 (1440db5e) |
|---|---|
| Start, s | 128; 92; 92 |
| Stop after the start, s | 1.06; 0.92; 0.98 |
| Stop after the pause, s | 0.72; 0.66; 0.57 |
| Stop after the leader's kill, s | 2.24; 2.18; 1.64 |
| Busiest coordinator after the stops, cores | 0.2 |
| Load average | 280 to 520 |

After the stops no election happened without a fault. On another machine 0.6.2 exceeded `--start-timeout 190` three times: its control queues overflowed and a leader lost its quorum.
An earlier build of 0.7.0 stopped two to five times as fast, for a reason that is [not established](../decisions/cost-of-explicit-history.md#slower-stops-beside-400-server-processes).

### Other stores, beside 0.5.0

```sh
scripts/compare-peers                                                  # every store, three times in turn; over half an hour
scripts/compare-peers shardfence,shardfence=../old/shardfence,kvrocks-unsynced --rounds 1 --replicas 1
```

Each store runs on this machine as two shards of three replicas, with one process for each replica. The first shard gets 2 GiB of incompressible
1 KiB rows, and half of them move under 500 Zipf writes a second. Then every row is read back, and checked against the acknowledged writes.
Prefix the command with `taskset` to pin it. It installs the stores from conda-forge with `micromamba`, and Cassandra from Maven Central.

| Store | A write is acknowledged | What is timed |
|---|---|---|
| `shardfence` | After a majority's fsync | The balancer with default settings and 64 MiB chunks, to its last commit |
| `kvrocks`, `valkey` | After the primary's fsync | One migration of half of the slots without rate limits, until the recipient's replicas have caught up |
| `kvrocks-unsynced`, `valkey-unsynced` | Before any fsync | The same |
| `mongodb-7.0`, `mongodb-8.3` | After a majority's fsync | `moveRange` of one 64 MiB chunk after another, for about 20 s. conda-forge's 8.3 is a debug build. |
| `cassandra` | After a majority's fsync | A second data centre's `rebuild` of all rows from whole files. It only copies: nothing is cut over. |

| Store | Rows, GiB | MiB/s | Write p99 when stopped, ms | While moving | CPU-s/GiB | Writes/byte |
|---|---|---|---|---|---|---|
| Shardfence 0.5.0 | 1 | 203, 174, 174 | 3.5, 3.9, 4.0 | 13.7, 17.4, 22.8 | 33, 38, 36 | 1.0, 1.0, 1.1 |
| Kvrocks 2.14.0 | 1 | 130, 134, 123 | 1.2, 0.9, 1.0 | 105, 66, 220 | 35, 34, 35 | 2.5 |
| The same, unsynced | 2 | 113, 160 | 0.5, 0.4 | 8.6, 6.6 | 48, 30 | 2.3 |
| Cassandra 5.0.9 | 1 | 137, 161 | 6.0, 6.0 | 920, 549 | 21, 32 | 1.0 |
| MongoDB 7.0.34 | 1 | 42, 47, 49 | 6.9, 7.6, 8.2 | 299, 55, 39 | 226, 193, 194 | 3.3 |
| Valkey 9.1.0 | 1 | 21, 22, 23 | 1.5, 1.4, 1.6 | 28, 24, 31 | 55, 53, 52 | 2.3 |
| The same, unsynced | 2 | 100, 106, 109 | 0.9, 0.6, 0.6 | 8.3, 22, 24 | 31, 26, 28 | 1.4 |

Shardfence misses its target of 400 MiB/s with 5 ms added: the one disk [allows about 280](../decisions/first-move.md).
No run found a wrong row. Shardfence's runs are from other machines of the same type. Cassandra's runs are from an earlier sitting, and a third run of unsynced Kvrocks exceeded its timeout of 100 s.
`CPU-s/GiB` is that of all servers, and `writes/byte` is what they wrote for each moved byte and replica. Both include 3 s after the move, and are net of
the load's own. [The journal](../decisions/move-comparison.md) has the runs so far.

## Failed runs of 0.6.2 beside 8d059ef5

`scripts/measure-jobs --rows-mib 2000` first ran 0.6.2 and 0.7.0 alternately. All three runs of 0.6.2 exited 1 before they printed a figure: since c90b37c0 the check of the rows read `export --output -`, which 0.6.2 takes for a file name.
The [published runs](#jobs-at-8d059ef5) of 0.6.2 therefore came afterwards, with the script patched to check exported files. There was no time left to compare `archive` again.

## Jobs at db123619, in turn with 0.6.2

`scripts/measure-jobs --rows-mib 700 --merge-wait 2`, three times each. **Two runs of 0.6.2 exceeded a timeout of 125 s and printed nothing,** so it has one. No row of the four runs was wrong. CPU time includes the command.

| Job | MiB/s: 0.6.2 | 0.7.0 | CPU-s/GiB: 0.6.2 | 0.7.0 | Write p99, ms: 0.6.2 | 0.7.0 |
|---|---|---|---|---|---|---|
| None | | | | | 2.7 | 5.5; 4.9; 5.5 |
| Import | 43 | 100; 113; 119 | 187 | 96; 84; 79 | | |
| Full backup | 237 | 203; 215; 204 | 16 | 25; 23; 24 | 14 | 23; 13; 15 |
| Backup after 2% | 274 | 657; 438; 561 | 8.1 | 3.7; 5.4; 4.4 | 8 | 10; 8; 10 |
| Moves | 279 | 265; 284; 278 | 64 | 36; 34; 34 | 56 | 67; 43; 49 |
| Repair | 71 | 90; 94; 89 | 14 | 7; 66; 18 | 9 | 18; 25; 14 |
| Restore | 116 | 249; 235; 223 | 110 | 48; 51; 53 | | |

The repair of 66 CPU-s/GiB wrote three times the bytes of the others, and was not traced.

## Jobs at 8d059ef5

These were the manual's figures for 0.7.0: the median and range of three runs of `scripts/measure-jobs --rows-mib 2000 --merge-wait 4`. No row was wrong, and no write failed.
0.7.0 is 8d059ef5. **The builds did not alternate:** 0.6.2 ran afterwards, on a fresh machine of the same type.

| Job | MiB/s: 0.6.2 | 0.7.0 | CPU-s/GiB: 0.6.2 | 0.7.0 | Write p99, ms: 0.6.2 | 0.7.0 |
|---|---|---|---|---|---|---|
| None | | | | | 2.4 (2.1–2.8) | 4.4 (4.2–5.0) |
| Import | 41 (32–44) | 176 (160–217) | 209 (195–249) | 57 (52–68) | | |
| Full backup | 274 (86–322) | 259 (250–264) | 14 (13–15) | 20 (20–22) | 15 (9–17) | 17 (17–18) |
| Its verification | 530 (283–549) | 1,199 (1,061–1,227) | 7.8 (7.2–11) | 3.8 (3.8–4.4) | 5 (4–7) | 9 (8–13) |
| Backup after 0.1% changed | 354 (332–376) | 1,840 (1,745–2,081) | 6.5 (6.0–6.5) | 1.4 (1.2–1.6) | 8 (7–8) | 10 (9–10) |
| Backup after 2% | 353 (328–358) | 1,673 (1,645–1,841) | 7.0 (6.3–7.2) | 1.8 (1.7–1.9) | 8 (8–10) | 12 (12–14) |
| `verify --new` | | 3,366 (3,201–3,506) | | 1.0 (0.9–1.0) | | 10 (9–11) |
| Moving half of the chunks | 408 (348–424) | 442 (387–462) | 63 (61–78) | 56 (55–66) | 42 (17–47) | 54 (41–55) |
| Repair of a killed server | 133 (129–133) | 238 (127–270) | 18 (14–19) | 18 (13–34) | 12 (10–23) | 16 (14–20) |
| Restore | 171 (169–176) | 451 (448–472) | 107 (104–108) | 31 (30–31) | | |

**A full backup takes 45% more CPU time than in 0.6.2, and every median of write p99 is higher.** The ranges of the rates overlap for full backups, moves and repairs.

## A development build of 0.8.0, in turn with 0.7.0

This is what all changes from 0.7.0 (8c285cba) to 32611e98 cost and gain together. No change was timed alone, and later commits are not included. The builds alternated, 0.7.0 first and without a warm-up, on a 32-core AMD EPYC virtual machine that ran nothing else;
each of the two comparisons had a fresh one. Cells list every run in order. A difference counts only where the ranges do not overlap.

### `archive` at 32611e98

`scripts/compare-builds --part archive`, four times each. Every run passed its promise checks. The slowest stops are from the phases' log lines.

| `archive` | 0.7.0 | 0.8.0 |
|---|---|---|
| Peak writes a second, thousands | 116; 158; 158; 141 | 157; 156; 137; 178 |
| Moves a second without load | 36,631; 43,244; 44,796; 41,145 | 46,658; 53,346; 48,367; 50,740 |
| Moves a second under load | 19,464; 23,768; 26,482; 20,761 | 26,328; 27,787; 25,203; 26,515 |
| Write p50 meanwhile, ms | 26.1; 9.5; 9.0; 13.0 | 10.4; 8.6; 9.7; 9.1 |
| Write p99 meanwhile, ms | 131; 118; 83; 72 | 54; 99; 82; 76 |
| Write p50 when stopped, ms | 8.4; 4.6; 5.1; 5.6 | 4.8; 6.0; 6.5; 5.8 |
| Write p99 when stopped, ms | 51; 62; 69; 66 | 26; 23; 31; 26 |
| Time to safe p50, ms | 29; 22; 21; 24 | 26; 18; 28; 22 |
| The same under `kill -9`, ms | 49; 30; 36; 40 | 55; 33; 45; 36 |
| Time to safe, slowest of 25, ms | 76; 56; 60; 47 | 49; 119; 187; 150 |
| The same under `kill -9`, slowest of 15, ms | 126; 75; 80; 133 | 107; 92; 177; 137 |
| Wait for the host, CPU-s | 106.5; 2.0; 1.7; 7.3 | 9.0; 1.5; 2.9; 1.4 |

Two gains count: 17% more moves without load, and a write p99 when stopped of 26 ms instead of 64. Both also hold without the first run of 0.7.0, which had a noisy host. No loss counts.
In three of four runs, the slowest stop without a fault took 119 to 187 ms, against at most 76 in 0.7.0. The ranges overlap, and it was not traced.

### Jobs at 81ca69f8

These are the medians and ranges of three alternating runs against 8c285cba. The [slow moves](../bugs/move-latency-after-backups.md) of the next section are gone.
The runs of 0.7.0 waited 20, 6 and 79 CPU-seconds for the host, and those of 81ca69f8 5, 204 and 6. The run with 204 has most of its worst figures. Only the tables were kept, and not the line with the count of wrong rows.

| Job | MiB/s: 0.7.0 | 0.8.0 | CPU-s/GiB: 0.7.0 | 0.8.0 | Write p99, ms: 0.7.0 | 0.8.0 |
|---|---|---|---|---|---|---|
| None | | | | | 4.4 (3.7–4.8) | 4.6 (4.3–4.7) |
| Import | 187 (139–223) | 208 (203–223) | 58.1 (51.9–81.4) | 52.7 (49.8–55.3) | | |
| Full backup | 269 (235–270) | 263 (241–278) | 19.8 (19.0–22.5) | 20.7 (19.4–22.0) | 16.0 (15.0–17.2) | 14.6 (14.2–18.0) |
| Its verification | 1,194 (1,014–1,223) | 1,156 (1,075–1,199) | 3.8 (3.8–4.2) | 3.6 (3.5–4.2) | 9.0 (8.7–12.3) | 9.2 (9.1–9.4) |
| Backup after 0.1% changed | 1,879 (1,809–1,906) | 1,796 (1,762–1,901) | 1.4 (1.4–1.5) | 1.3 (1.1–1.3) | 10.2 (9.7–11.7) | 8.3 (7.9–9.4) |
| Backup after 2% | 1,753 (1,599–1,926) | 1,789 (1,563–1,881) | 1.8 (1.6–2.1) | 1.8 (1.6–1.9) | 9.9 (9.8–9.9) | 10.9 (10.3–13.5) |
| `verify --new` | 3,083 (2,977–3,270) | 3,053 (2,831–3,304) | 1.1 (1.0–1.3) | 0.9 (0.9–1.0) | 7.7 (6.4–8.8) | 7.9 (7.3–8.5) |
| Moving half of the chunks | 459 (406–468) | 413 (316–450) | 60.9 (60.5–71.6) | 58.2 (57.6–71.1) | 47.3 (38.7–56.0) | 52.5 (45.2–53.5) |
| Repair of a killed server | 253 (248–271) | 269 (234–275) | 18.2 (17.2–24.4) | 13.4 (10.0–16.4) | 16.4 (14.1–21.1) | 16.6 (16.3–32.5) |
| Restore | 451 (413–485) | 422 (388–470) | 32.4 (30.1–33.5) | 32.0 (30.9–33.5) | | |

Write p99 is 2 ms lower during the backup after 0.1% and 1 ms higher during that after 2%, and the former backup and a repair take less CPU time. The other ranges overlap.

### Jobs at 32611e98

`scripts/measure-jobs --rows-mib 2000 --merge-wait 4`, three times each. **The first run of 0.7.0 exceeded a timeout of 170 s and printed nothing,** so it has two. The timeout was too tight: the other runs took 159 to 169 s.
In those five no row was wrong, and no write failed. The runs of 0.7.0 waited 9.2 (the failed one), 14.4 and 2.5 CPU-seconds for the host, and those of 0.8.0 8.2, 8.6 and 5.2. CPU time includes the command.

| Job | MiB/s: 0.7.0 | 0.8.0 | CPU-s/GiB: 0.7.0 | 0.8.0 | Write p99, ms: 0.7.0 | 0.8.0 |
|---|---|---|---|---|---|---|
| None | | | | | 4.8; 3.8 | 4.1; 4.3; 4.0 |
| Import | 225; 199 | 225; 222; 204 | 50.4; 55.1 | 50.7; 49.5; 53.3 | | |
| Full backup | 268; 262 | 254; 257; 254 | 20.1; 19.4 | 21.6; 20.2; 21.5 | 15.7; 15.4 | 15.1; 16.4; 15.8 |
| Its verification | 1,092; 1,163 | 954; 1,188; 1,084 | 3.9; 3.7 | 4.5; 3.6; 4.1 | 9.5; 9.6 | 8.0; 7.9; 8.6 |
| Backup after 0.1% changed | 1,841; 2,077 | 1,756; 1,946; 1,880 | 1.4; 1.3 | 1.4; 1.2; 1.3 | 9.4; 11.6 | 9.6; 8.6; 11.0 |
| Backup after 2% | 1,849; 1,914 | 1,702; 1,953; 1,697 | 1.6; 1.5 | 2.1; 1.5; 1.7 | 10.0; 8.8 | 14.5; 11.0; 9.8 |
| `verify --new` | 3,212; 3,386 | 2,704; 3,374; 3,200 | 1.1; 0.8 | 1.2; 0.8; 1.0 | 8.1; 5.8 | 8.4; 5.7; 6.7 |
| Moving half of the chunks | 418; 469 | 392; 513; 439 | 61.8; 54.8 | 67.6; 52.0; 62.6 | 50.6; 45.8 | 172; 163; 156 |
| Repair of a killed server | 240; 192 | 233; 266; 270 | 15.3; 25.0 | 25.6; 15.2; 17.9 | 16.8; 15.6 | 22.8; 17.8; 19.4 |
| Restore | 471; 492 | 472; 441; 485 | 30.7; 28.2 | 31.1; 31.6; 29.2 | | |

**Write p99 during moves rose from 46 to 51 ms to 156 to 172,** at about the same rate of moves. The longest write took 222, 223 and 225 ms, against 82 and 83. So constant a value suggests a timer or a backoff, but it was not traced.
The other ranges that do not overlap are close, and rest on two runs of 0.7.0: a full backup is 4% slower with 9% more CPU time, and write p99 is 3 ms higher during a repair and 1.5 ms lower during a verification.

## Serving at 271f1cb5, in turn with 0.6.2

`scripts/measure-serving --duration 8 --warmup 3`. Each server has 8 cores. 64 RESP connections use a million uniform keys with 256-byte values, in pipelines of 16. Writes are synced, and every answer was checked and right. The stores ran alternately, with 0.7.0 at 271f1cb5.

| Thousands a second | 0.6.2 | 0.7.0 | Valkey 9.1 | Kvrocks 2.14 |
|---|---|---|---|---|
| One replica: `GET` | 120 (100–131) | 1,176 (1,110–1,297) | 592 (587–669) | 694 (670–731) |
| `GET`, not pipelined | 31 (28–34) | 183 (179–183) | 68 (62–75) | 254 (179–259) |
| `SET` | 149 (114–153) | 211 (181–214) | 263 (263–275) | |
| Three replicas: `GET` | 193 (180–213) | 227 (218–236) | 618 (587–647) | |
| `SET` | 121 (111–128) | 128 (123–131) | 2 (2–127) | |
| `SET` at 5,000 a second: p50, ms | 1.4 (1.4–1.5) | 1.4 (1.3–1.8) | 2.6 (2.6–2.8) | |
| p99, ms | 5.6 (4.8–5.8) | 7.2 (5.8–47) | 5.6 (3.0–7.0) | |

**A `SET` takes more CPU time than in 0.6.2:** 22 to 27 µs instead of 15 to 20, and with three replicas 73 to 82 instead of 47 to 53. The run with 47 ms waited 55 CPU-seconds for its host. Valkey's two runs of 2 are unexplained.
Only Shardfence confirms its leadership for reads. The journal has the [limits and JVM options](../decisions/router-threads.md#what-stands-in-the-way).

## Moves at 642fd743, in turn with Kvrocks

Two shards of three replicas move about half of the rows under 500 Zipf writes a second: Shardfence (642fd743) 448 MiB, and Kvrocks 2.14.0 512. Shardfence acknowledges after a majority's fsync, and Kvrocks after the primary's.
They ran alternately, the third time on a noisy host. No row was wrong.

| Store, rows | MiB/s | CPU-s/GiB | Write p99, ms: stopped | Moving |
|---|---|---|---|---|
| Shardfence, JSON | 341 (263–355) | 34 (28–44) | 5.9 (5.8–6.1) | 29 (25–33) |
| Kvrocks, JSON | 81 (70–94) | 44 (34–59) | 0.9 (0.8–26) | 326 (35–729) |
| Shardfence, random | 194 (189–222) | 39 (36–41) | 5.4 (5.4–5.9) | 20 (17–22) |
| Kvrocks, random | 104 (67–130) | 38 (37–42) | 1.4 (0.8–4.3) | 134 (99–1,764) |

## Slopes and settings of development builds of 0.7.0

These jobs last 0.6 to 10 s, so fixed costs weigh heavily. The [slope](../decisions/upload-cost.md) of `--rows-mib 800 4000` leaves them out. In single runs of development builds of 0.7.0 it was 282 MiB/s and 18 CPU-s/GiB for a full backup,
1,393 and 15 for a restore, and 274 to 435 and 26 to 45 for an import.

These are **single runs** of `--jobs move repair --rows-mib 4000` at c338f9cc, on a [noisy host](../decisions/move-bottlenecks.md):

| Moves with | MiB/s | Write p99, ms: idle | Moving |
|---|---|---|---|
| Defaults, two runs | 498; 154 | 6; 33 | 45; 95 |
| `--tls` | 373 | 7 | 43 |
| `--latency-budget unlimited` | 431 | 7 | 60 |
| `--server-rate 60MiB/s` | 205 | 8 | 26 |
| `--server-rate 25MiB/s` | 91 | 6 | 11 |

## Separate machines, with development builds of 0.7.0

Each figure is **one run** on virtual machines, with TLS and JSON rows of 1 KiB. It is of a development build of 0.7.0, with chunks of 51 to 64 MiB. All settings were the defaults, except for a repair timeout of 5 s. The network ran in user space on the
machines' own cores, and carried 125 to 160 MiB/s. Their speeds differed by up to a factor of 2, and other tenants took 3 to 14% of their time. Every history passed its check.
[The journal](../decisions/growth-with-machines.md) shows where the time went.

### 400 and 950 servers

The 400 servers (commit 5e244e7d) had a machine of 2 cores each, and 4,000 shards. The 950 (642fd743) shared 475 such machines, and had 9,500 shards. **No run had 1,000 machines.** Both took 60,000 writes a second from Java clients, and no operation failed.
They held 60 and 48 GiB, so at most 1,200 and 960 shards had rows.

| Fault of the coordinators' leader, every 3 s | Time to safe on 400: p50 / p99 / max, ms | On 950 |
|---|---|---|
| None | 21 / 91 / 151 | 36 / 171 / 190 |
| Step-down | 28 / 152 / 165 | 44 / 268 / 403 |
| `kill -9` | 29 / 165 / 177 | 56 / 304 / 336 |
| SIGSTOP | 31 / 439 / 783 | 48 / 532 / 723 |

Each cell has 269 to 326 commands: a stop every 0.31 s during rebalances and reshards, and 6 to 16 aborts. On 400 servers 60% of them met at least 200 open moves, and on 950 a quarter.
The coordinators of the 400 had no election without a fault. Those of the 950 had one, during a backup's cut, and needed a second election after 18 of 124 faults.

| Job, under that load | 400 servers: GiB, s | Write p50 / p99, ms | 950 servers: GiB, s | Write p50 / p99, ms |
|---|---|---|---|---|
| None | | 7 / 42 | | 13 / 219 |
| Rebalance, 250 moves at once | 50, 14 | 9 / 48 | 39, 14 | 13 / 116 |
| Reshard | 51, 11 | 9 / 100 | 39, 48 | 12 / 163 |
| Reshard, with a step-down every 3 s | 50, 19 | 9 / 71 | | |
| Full backup to S3 | 62, 82 | 8 / 51 | 50, 70 | 15 / 241 |
| Two scheduled backups | 17 and 32 s | 8 / 116 | | |
| Prune | 17 s | 8 / 75 | | |
| Restore, without load | 64, 76 | | | |

The full backup raised the pause of its cut to 0.6 s on 400 servers, and to its limit of 1.5 s on 950. A larger or slower cluster may need `--max-pause`.

| Event on 400 servers | Effect |
|---|---|
| A server falls silent during a rebalance | The slowest write took 0.9 s. Its replicas were rebuilt 10 s after its death. |
| All machines lose power, and one does not return | Every shard served 12 s after the start, and no acknowledged write was lost. |
| The full load begins through RESP within 12 s, less than a minute after a start of all nodes | None of 1.4 million writes failed. Their p99 was 1.5 s for the first 15 s. In another start, 24 of about 2 million operations failed. |

### From 12 servers to 48

Each server had 4 cores, 1.5 GiB of rows before replication, and 500 writes a second through RESP. The build was 271f1cb5, before the last changes to the pacer and to ingestions. 0.6.2 ran afterwards on the same 12 machines, while other tenants took 11% of their time in place of 3%.

| MiB of rows a second; write p99 in ms | 0.6.2, 12 servers | 12 servers | 48 servers |
|---|---|---|---|
| No job | 53 to 68 ms | 42 to 65 ms | 53 to 122 ms |
| First rebalance | 390; 198 | 600; 293 | 1,840; 293 |
| Reshard | 360; 68 | 520; 91 | 2,080; 1,042 |
| Second rebalance | 340; 110 | 590; 75 | 2,130; 91 |
| Repair of a silent server, with its death in the p99 | 160; 279 | 180; 339 | 470; 253 |
| Full backup to S3 | 190; 95 | 340; 71 | 1,130; 91 |
| Restore, without load | 220 | 780 | 2,350 |

On 12 other machines, which lost 12% of their time to other tenants, the final code (253ca09c) rebalanced at 630 and 1,000 MiB/s and resharded at 640 and 330, with a write p99 of 148 to 455 ms against 87 to 219 without a job.
A rebalance with a silent death took 92 s, and its repair 64. Under 457 stops and 90 aborts no operation got an error, but RESP connections to the silent server got no reply. The slowest stop took 3.2 s, while three of five coordinators were restarting.
The unthrottled preload ended with 6,716 of 18.9 million rows refused, beside a server that lost 41% of its time.
