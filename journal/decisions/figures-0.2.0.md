# The figures of version 0.2.0

These were the manual's figures for 0.2.0. [Benchmarks](../../docs/performance.md) has the current ones.

## Figures

The figures of this section, its chart and its explanations are of **version 0.2.0**, which copied rows through the log and had no pacer.

The machine is a 32-core AMD EPYC virtual machine with 125 GiB of memory and OpenJDK 17.0.15. Its one virtual disk holds the logs of
all 19 nodes, and the load driver runs beside them. Each of these commands ran once, at commit ed3659d with the default settings,
and passed its promise checks. The first took 28 minutes and checked 91 million writes and 1.9 million ownership changes.

```sh
./shardfence bench --workload archive
./shardfence bench --workload large-map --set 'phases=[
  {name: warm-up, write_rate: 20000, stops: 20}, {name: none, duration: 35s, stops: 90, aborts: 10},
  {name: step-down, fault: step-down, duration: 51s, stops: 45, aborts: 6},
  {name: kill, fault: kill, duration: 51s, stops: 45, aborts: 6}]'
```

CPU steal time was 5 to 11% in the first four phases of `archive`, 1 to 4% from there through `kill`, and then 0. A test suite ran
on two of the cores during its last three phases and during `large-map`. Figures are from `archive` unless stated.

### Time to safe

![Time to safe by fault kind. The table below has the same figures.](time-to-safe.svg)

Every command met a full set of moves. In each of the first four rows, 40 of the commands are aborts. Times are in ms.

| Fault | Commands | p50 | p99 | Maximum | Within 100 ms of the fault: count; p50 / p99 | Target for p99 | Result |
|---|---|---|---|---|---|---|---|
| None | 301 | 8.5 | 32 | 59 | | 25 | **Missed** |
| Step-down, 125 times | 300 | 9.5 | 30 | 54 | 158; 9.6 / 42 | 50 | Met |
| `kill -9`, 122 times | 300 | 26 | 120 | 162 | 105; 49 / 141 | 100 | **Missed** |
| Silent leader, 123 times | 300 | 9.3 | 384 | 400 | 110; 34 / 397 | 500 | Met |
| `kill -9` of a server, 11 times | 30 | 5.1 | 208 | 208 | 10; 5.0 / 208 | 1,000 | Met, on few commands |

On `large-map` the target is at most twice the p99 of `archive`. A silent leader was not run.

| Fault | Commands | p50 | p99 | Maximum | p99 over that of `archive` | Result |
|---|---|---|---|---|---|---|
| None | 100 | 15 | 54 | 69 | 1.7 | Met, on few commands |
| Step-down | 51 | 13 | 43 | 43 | 1.4 | Met, on few commands |
| `kill -9` | 51 | 48 | 387 | 387 | 3.2 | **Missed** |

### The other targets

| Figure | Measured | Target | Result |
|---|---|---|---|
| Elections that no fault caused | 0 among coordinators and shards, in the 23 minutes before the first server kill | 0 in 10 minutes | Met |
| Bytes moved under leader changes, over that without | 0.27: 0.8 over 2.9 MiB/s, in 30 s each. For moves the ratio is 1.15. | 0.9 | **Missed** |
| Small-chunk moves per second, without writes | 13,727 (15 s) | 5,000 | Met |
| Write p99 while rebalancing, over that when stopped | 1.24: 29 over 23 ms (1.8 million writes each; steal time 6 and 10%) | 1.5 | Met |
| Longest write while the balancer runs | 177 ms in 30 s; with the balancer stopped, 81 ms | 100 ms | **Missed** |
| Longest write during a 25% reshard | 135 ms (one reshard) | 1 s | Met |
| A 25% reshard with a step-down every 3 s | Committed after 2.7 s, across one step-down | Commits | Met |
| From an abort's OK until write p99 is normal | p50 0.12 to 0.18 s by phase, maximum 0.8 s (160 aborts) | 2 s | Met |
| A killed coordinator voting again | p50 1.2 s, maximum 1.6 s from its launch (122 restarts) | 2 s | Met |
| A coordinator's live heap | 18 MiB; 49 MiB on `large-map` | 256 MiB | Met |
| An idle server's resident memory | 147 MiB with 75 replicas, just after the start; 668 MiB at the end of the run | 200 MiB with 3 | Met |

The `peer` targets are [below](#compared-with-mongodb-and-valkey), and those for many machines in [Scaling](../measurements/scaling.md).

### Why targets are missed

| Miss | Bottleneck |
|---|---|
| Time to safe without faults | A stop waits for the slowest server that holds a committed move. In [instrumented runs](tail-latency.md), most slow stops overlapped a server's backlog of unapplied entries, of up to 230 ms, or a 10 to 38 ms stall of the shared disk. The cause of the backlogs is not established; other collectors did not help. |
| `kill -9` | The next coordinator leads 54 ms after the kill is due (median; maximum 98 ms), against 6 ms after a step-down. The kernel must first close the dead process's sockets, and the election runs on JVMs that are seconds old. The stop's own commits follow. |
| `kill -9` on `large-map` | Probably the host: steal time was 21% in that phase, against 4% on `archive`. The 8 failovers in seconds with at most 3% took up to 51 ms, and the other 14 took 54 to 213 ms. |
| Bytes moved under leader changes | The two phases moved about 87 and 24 MiB, so they differ by the size of one 64 MiB chunk, and 30 s is too short for this ratio. The phases with commands, of 150 to 373 s, moved 0.8 MiB/s without faults and 1.1 to 1.2 MiB/s under each kind of leader change. |
| The longest write | It includes stalls of every cause, so it is an upper bound for a cutover. The same backlogs are the likely cause. A backup stalls writes for longer: the phase with one had a write of 529 ms. |

The journal lists what was tried for [throughput](archive-performance.md) and for [the tail](tail-latency.md).

### The hardware's limits

With twelve writers, a 40 KB overwrite and its sync take 0.8 ms. With a loopback round trip, a commit needs about 1 ms. Without faults
the run uses 19 cores, and the disk completes 36,000 writes and 3,900 flushes a second at 100% utilization.

| Operation | Least work | Limit | Measured |
|---|---|---|---|
| Write | 1 commit | 1 ms | p50 2.7 to 6.6 ms by phase, and 250 µs of server CPU over three replicas |
| Stop | 3 commits: the stop, the shards' apply, the close | 3 ms | p50 8.1 ms |
| Stop during a step-down | 2 more: the votes, and the term's first entry | 5 ms | p50 9.6 ms within 100 ms of one |
| Stop after `kill -9` | The same, after about 14 ms for the process's exit | 19 ms | p50 49 ms, likewise |
| Stop with a silent leader | The same, after the failure timeout | 355 ms | p99 384 ms |
| Small move | 8 commits in sequence, 250 moves at a time | 31,000 a second | 13,727 without writes |
| Moved byte | Written 6 times: a log and a table on each of three replicas | 160 to 400 MiB/s, as the disk varies from 960 to 2,400 MiB/s | 117 to 160 MiB/s on `peer`, with the disk at 960 MiB/s |

### Against the baseline

[The baseline](baseline.md) is commit 90c8cd4, of version 0.1.0. It alternated with commit 155fd89, of 0.2.0, three times, on an otherwise idle machine of the
same kind. The code of 155fd89 differs from ed3659d only in the priority of the servers' JIT compiler. All six runs passed their promise checks.

```sh
./shardfence bench --workload archive --set 'phases=[
  {name: warm-up, write_rate: 20000, duration: 20s, stops: 20}, {name: none, duration: 30s, stops: 90, aborts: 10},
  {name: step-down, fault: step-down, duration: 39s, stops: 34, aborts: 5},
  {name: kill, fault: kill, duration: 39s, stops: 34, aborts: 5},
  {name: pause, fault: pause, duration: 39s, stops: 34, aborts: 5}]'
```

Cells list all three runs, and times are in ms. With 39 commands for each fault, the table gives the maximum. The host withheld 10% of the
CPU time during the third run of 155fd89, and under 0.3% during the others.

| Figure | 90c8cd4 | 155fd89 |
|---|---|---|
| Time to safe without faults, p50 | 18, 19, 22 | 10, 11, 7.9 |
| The same, p99 | 47, 52, 65 | **50**, 23, 31 |
| The same, maximum | 55, 88, 74 | **59**, 29, 34 |
| Under step-downs, maximum | 110, 96, 126 | 23, 68, 36 |
| Under `kill -9`, maximum | 1,251, 1,515, 1,310 | 31, 71, 102 |
| With a silent leader, maximum | 412, 845, 528 | 396, 437, 477 |
| Write p50 without faults | 5.9, 6.7, 7.3 | 4.0, 4.1, 2.8 |
| Write p50 under `kill -9` | 4.8, 4.6, 4.7 | 2.5, 2.6, **7.2** |
| Write p50 with a silent leader | 4.0, 4.3, 4.3 | 2.0, 2.2, **14** |
| Write p99 without faults | 47, 50, 57 | 38, 27, 40 |
| Write p99 under step-downs | 45, 48, 41 | 25, 31, 30 |
| Write p99 under `kill -9` | 55, 57, 60 | 31, 32, 36 |
| Write p99 with a silent leader | 43, 44, 46 | 34, **51**, **63** |
| Longest write under `kill -9` | 1,467, 1,596, 1,379 | 159, 201, 167 |
| Moves a second under the write load, without faults | 3,431, 3,135, 2,517 | **1,103, 1,119, 1,153** |
| MiB/s moved under step-downs | 4.0, 7.5, 5.7 | **1.8, 2.0, 2.0** |
| Largest server at the end, MiB | 926, 721, 605 | 565, 539, 546 |

Bold figures are worse than the baseline's run just before. Moves under load were slower by design: in 0.2.0 a busy server spaced their starts,
which [shortened the slowest stops](tail-latency.md#copy-admission-by-itself).

## Commands

Wall time from the start of `bin/shardfence` to its exit, in **version 0.2.0**. Cells list every run. The machine is a 32-core AMD EPYC virtual machine. No other
timing ran, but builds, tests and fault runs did, at a lower priority (load average 20 to 75), and they slow a JVM's start by up to a third.

### `stop`

Three coordinators and three servers without load. The large cluster file also lists 997 more servers, and 1,000 shards.
Each figure is the mean of `hyperfine -N -w 1 -r 4`, in ms. The target of 300 ms is missed.

| | Small cluster file | 1,000 servers |
|---|---|---|
| Without TLS | 369, 387, 318 | 460, 483, 395 |
| With TLS | 485, 548, 430 | 613, 707, 506 |

Of 400 ms with TLS, about 105 start the JVM, 180 open the jars and initialize protobuf, and 110 set up TLS and send the request.

### Backup and restore

1 GiB in 1,048,576 rows, on a new `local up` cluster: 9 shards on 3 servers, which share the disk with the backup. The disk wrote
1.4 to 2.5 GiB/s in the same runs, measured with eight parallel `dd bs=1M count=112 conv=fsync`. Shares are of the median, 1.8 GiB/s.

| Command | Seconds | Least disk traffic | Share of the disk's write bandwidth | Target of 50% |
|---|---|---|---|---|
| `restore` | 7.7, 7.4, 6.2, 5.7 | 6 GiB: a log and a table on three replicas | 43 to 58% | Met in two runs |
| `backup` | 2.5, 2.7, 2.4, 2.0 | 1 GiB | 21 to 28% | Missed: it streams at about 1.1 GiB/s, but starts in 0.6 s and verifies in 0.3 s |
| `snapshot` of 114 MiB | 1.3, 1.7, 0.9, 0.9 | 114 MiB | 4 to 7% | Missed: half of it is the start |
| `verify`, from the disk | 2.0, 1.9, 1.8, 1.5 | 1 GiB read | 28 to 37% | Missed: most of its CPU time is in the kernel |
| `verify`, from the page cache | 0.7, 1.0, 0.5, 0.5 | | | |

### Ten times the chunks

`local up --shards 400 --servers 4 --initial-shards 100 --stopped --chunks N`, with 100,000 rows of 100 bytes and a new cluster
for each run. These commands take about as long on the larger map:

| Seconds | 1.8 million chunks | 18 million chunks |
|---|---|---|
| `local up`, a new cluster | 2.7, 3.7, 3.3 | 2.7, 3.2, 3.2 |
| `local up`, a restart | 2.7, 3.3, 3.0 | 3.1, 3.4, 2.8 |
| `local down` | 1.6, 1.7, 1.6 | 1.6, 1.7, 1.7 |
| `status` | 0.29, 0.43, 0.33 | 0.32, 0.32, 0.32 |
| `locate` | 0.30, 0.41, 0.31 | 0.31, 0.35, 0.30 |
| `shard list` | 0.38, 0.51, 0.43 | 0.42, 0.45, 0.40 |
| `stop`, during moves | 0.35, 0.50, 0.40 | 0.35, 0.44, 0.35 |
| `start` | 0.30, 0.45, 0.33 | 0.36, 0.37, 0.35 |
| `reshard --dry-run` of 25% | 0.31, 0.46, 0.31 | 0.35, 0.40, 0.42 |
| `drain --dry-run` | 0.30, 0.47, 0.32 | 0.33, 0.43, 0.32 |
| `reshard` of 25%, under a hold | 0.30, 0.44, 0.31 | 0.31, 0.36, 0.35 |
| `abort` of that job | 0.32, 0.43, 0.30 | 0.30, 0.38, 0.32 |
| `history --limit 1000` | 0.39, 0.67, 0.39 | 0.41, 0.48, 0.41 |
| `snapshot` | 0.56, 0.85, 0.60 | 0.52, 0.62, 0.53 |
| `backup` | 1.1, 1.7, 1.2 | 1.1, 1.2, 1.1 |
| `verify` | 0.52, 0.74, 0.50 | 0.52, 0.54, 0.46 |
| `restore` | 1.2, 2.0, 1.6 | 1.4, 1.7, 2.0 |
| `SCAN` of all rows, 250 a call, before any move | 1.6, 2.6, 1.8 | 1.5, 1.7, 2.0 |

| Milliseconds | 1.8 million chunks | 18 million chunks |
|---|---|---|
| A router's first `GET` | 38, 51, 61 | 48, 47, 51 |
| `GET /v1/status`, with the start of `curl` | 19, 21, 19 | 19, 21, 18 |
| `POST /v1/stop` without moves, likewise | 19, 21, 18 | 19, 29, 21 |
| `GET /v1/map?limit=10000`, likewise | 48, 47, 50 | 97, 80, 53 |
| Java: `connect` and the first `get` in a new JVM | 760, 1,206, 782 | 665, 910, 831 |
| Java: `get`, p50 of the next 500 | 1.8, 2.7, 1.7 | 1.5, 2.6, 2.5 |
| Java: `set`, p50 of 200 | 2.4, 4.4, 3.0 | 2.9, 3.9, 3.8 |
| Java: `getStatus`, p50 of 50 | 5.3, 6.4, 6.0 | 6.8, 7.0, 6.6 |
| Java: `scanKeys` of all rows, before any move | 398, 505, 403 | 406, 515, 397 |

These have about ten times the work:

| Seconds | 1.8 million chunks | 18 million chunks |
|---|---|---|
| `drain --wait`: one move for each of 18,000 or 180,000 chunks | 2.2, 3.3, 2.2 | 12.7, 18.0, 16.4 |
| `history`: about 22,000 or 186,000 changes | 0.8, 1.0, 0.7 | 3.5, 3.5, 3.6 |
| `GET /v1/shards/60/chunks`: 18,000 or 180,000 elements | 0.07, 0.06, 0.12 | 0.39, 0.39, 0.38 |
| `SCAN` after the drain: one quorum read for each run of chunks with one owner | 2.2, 3.2, 2.3 | 5.9, 6.1, 5.1 |

## Compared with MongoDB and Valkey

These figures are of version 0.2.0. Each system had 4 shards of 3 replicas, one process for each replica, and 1 GiB of 1 KiB rows. Moves and stops ran under
500 Zipf writes a second, with two moves at a time. The systems took turns on all cores of one 32-core AMD EPYC virtual machine
with one disk. Cells list every run: three of Shardfence (commit 155fd89), and two of each peer, whose third did not fit the time limit.
**Fault tests shared the machine and its disk**, so the ratios are approximate. One more round, with other work on only 2 cores, gave
18, 6.9 and 6.8 times, 46% and 0.69 times for the five targets below.

| Figure | Shardfence | MongoDB 7.0.34 | Valkey 9.1.0 |
|---|---|---|---|
| Stop p50, ms | 11.6, 9.4, 8.9 | 176, 132 | |
| Stop maximum, ms | 30, 26, 31 | 234, 195 | |
| Stops followed by a commit | 0 of 60 | 0 of 19 | |
| With a step-down every 3 s: stop p50, ms | 9.6, 11.4, 8.3 | 197, 215 | |
| The same: stop maximum, ms | 51, 16, 12 | 1,180, 1,608 | |
| The same: stops followed by a commit | 0 of 18 | **1 of 5** | |
| MiB/s moved, 1 MiB at a time | 54, 64, 66 | 6.0, 6.8 | 2.3, 10.7 |
| Write p99 meanwhile, ms | 21, 27, 20 | 68, 58 | 141, 24 |
| MiB/s moved, 64 MiB at a time | 120, 167, 178 | 32, 32 | 25, 25 |
| Write p99 meanwhile, ms | **93, 91, 76** | 1,420, 1,086 | 36, 33 |
| Peak writes/s, Zipf, thousands | 64, 83, 77 | 1.8, 2.4 | 86, 90 |
| The same with uniform keys | 63, 79, 91 | not measured | 22, 36 |

| Target | Measured | Result |
|---|---|---|
| Stop p50 30 times lower than MongoDB's | 15 and 14 times | Missed. Copies are the smaller part of it; the first stops of a cluster and a client run code that is not yet compiled. |
| 3 times the faster peer's bytes moved, 1 MiB | 9.0 and 5.9 times | Met |
| The same, 64 MiB | 3.8 and 5.2 times | Met, with a higher write p99 than Valkey's |
| 70% of the disk's limit | 37, 42 and 50% | Missed. Each replica writes a moved byte twice; see the next table. |
| Twice Valkey's peak durable writes | 0.73 and 0.92 times with Zipf keys | Missed. The target is also above [what the generator can send](write-path.md). Valkey's uniform figure varied too much for a ratio. |

| 1 MiB chunks with the default 250 moves at a time | Runs |
|---|---|
| The disk just before (`dd`, 12 direct writers, 6 GiB), MiB/s | 957, 961, 966 |
| MiB/s moved | 117, 134, 160 |
| Write p99 meanwhile, ms | 61, 53, 42 |
| Share of the disk, at one write on each of 3 replicas | 37, 42, 50% |
| Share of the disk, at the 6 writes that a moved byte takes | 73, 83, 99% |
| MiB/s moved in the same cluster's second rebalance | 159, 133, 191 |

The disk's limit is not constant: 90 minutes earlier `dd` wrote 1,930 to 2,410 MiB/s, against which these shares are half as large.

| System | A write is acknowledged | A stop's OK means |
|---|---|---|
| Shardfence | After two of three replicas have synced it | No ownership change commits until the next start. |
| MongoDB | The same, with `w: majority, j: true` | The balancer is off. After a failover a migration in flight can still commit. |
| Valkey | After the primary's fsync (`appendfsync always`). Replication is asynchronous, so a failover can lose the write. | There is no balancer to stop; migrations are started and cancelled on each primary. |

- One Node.js generator sent all three systems' 500 writes a second and peaks (4 threads, 512 writes pending, 5 s). It checks no
  history, and is not in this repository.
- `bench --cluster` loaded Shardfence's rows, sent its stops and 50 more writes a second, and read every row back. All its promise
  checks passed; the peaks and the second rebalance came after them. Moves are timed from the start command to the last commit.
- MongoDB ran with `balancerMigrationsThrottlingMs=0`, `orphanCleanupDelaySecs=0` and a 1 s election timeout. Valkey used
  atomic slot migration with `hz 100`, and moved the same slots back and forth.
- The runs are short: 2.5 to 10 s of moves, and 2 to 20 stops. MongoDB's 64 MiB figure is four moves in 8 s, so it may be up to a third too low.

This command runs Shardfence's moves and stops with its own generator. For 64 MiB chunks add `--set cluster.chunks=16` and keep only the
first phase. [The journal](peer-comparison.md) has the profile and what was tried.

```sh
./shardfence bench --workload peer --set cluster.max_concurrent_moves=2 --set 'phases=[
  {name: moves, duration: 0s, until_balanced: true}, {name: none, duration: 4s, renew_imbalance: true, stops: 20},
  {name: step-down, fault: step-down, duration: 5s, stops: 6}]'
```
