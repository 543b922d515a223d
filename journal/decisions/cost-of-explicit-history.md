# What the safety fixes of 0.7.0 cost

0.7.0 adds row checksums, confirmed copies, witness shards, the verification of nodes and volume markers. No fix was timed alone, and nothing was optimized.
Each table is from one 32-core AMD EPYC virtual machine that ran nothing else. The two builds took turns, three times each, and the cells list every run.

## Tiny chunks and writes

`scripts/compare-builds --part archive`. All six runs passed the checks of their recorded history.

| Figure | 0.6.2 (934aa36c) | b3a79884 | Change of the median |
|---|---|---|---|
| Peak writes a second, thousands | 131; 181; 211 | 160; 184; 165 | -9% |
| Moves a second without load | 7,189; 8,321; 8,838 | 6,478; 7,122; 6,333 | -22% |
| Moves a second under load | 4,877; 5,029; 5,505 | 3,751; 4,244; 3,158 | -25% |
| Write p50 meanwhile, ms | 14.0; 8.7; 7.2 | 14.1; 7.1; 10.5 | +1.8 |
| Write p99 meanwhile, ms | 66; 47; 38 | 66; 44; 56 | +9 |
| Write p50 when stopped, ms | 8.1; 5.7; 4.4 | 6.6; 4.8; 5.6 | -0.1 |
| Write p99 when stopped, ms | 24.0; 17.8; 23.9 | 28.8; 27.4; 28.0 | +4 |
| Time to safe p50, ms | 27; 24; 21 | 23; 23; 22 | -1 |
| The same under `kill -9`, ms | 42; 46; 25 | 55; 48; 38 | +6 |
| Wait for the host's CPUs, s, including a run with full chunks | 91; 93; 16 | 48; 9; 35 | |

Only the two rates of moves and the write p99 when stopped have ranges that do not overlap. The host delayed 0.6.2 more, so the true costs may be higher.

## Full chunks of JSON rows

A driver that is not in this repository imported 672 MiB of JSON payments into three of six shards on six servers, updated 2% of them, and let the balancer move 308 to 336 MiB under 900 writes a second.
CPU time is that of all nodes and includes the compactions afterwards; for moves it is net of the load's own. Each run then compared about 10,000 evenly spaced rows, of 1.5 million, and found none wrong.

| Figure | 0.6.2 (934aa36c) | b3a79884 | Change of the median |
|---|---|---|---|
| Moves, MiB/s | 273; 274; 266 | 243; 268; 248 | -9% |
| Moves, CPU-s/GiB | 61; 68; 65 | 96; 139; 95 | +49% |
| Write p99 meanwhile, ms | 23; 25; 27 | 29; 28; 44 | +4 |
| Import, MiB/s | 39; 48; 35 | 36; 40; 40 | +3% |
| Import, CPU-s/GiB | 169; 141; 180 | 260; 205; 201 | +21% |
| Import, bytes read from disk for each byte | 2.0; 2.0; 2.0 | 3.3; 3.0; 3.2 | +62% |

The moves last only 1.2 to 1.4 s, so their rate is rough. Most of their added CPU time is in the `state-reclaim` threads (6 to 8 s before, 10 to 14 s now), and in the worst run also in a compaction.
The import's is mostly in RocksDB's compactions and flushes, and a flush now reads about as much as the rows' size. Neither was profiled further.

A first attempt with 1 GiB is void. The driver omitted the updates that its check expects, so 0.6.2 showed exactly those 214 sampled rows as wrong, and the newer build exceeded the driver's timeout of 65 s three times, where 0.6.2 took about 61 s.
In one of those runs its `state-export` threads used 20 s during the moves, against 6 to 7 s in 0.6.2. That did not recur with 672 MiB.

## Slower stops beside 400 server processes

`scripts/measure-large-start` gave stops of 0.2 to 1.0 s on a5406dcd, and of 0.6 to 2.2 s on 1440db5e, on another machine of the same type.
[The benchmarks](../measurements/releases.md#a-start-of-400-server-processes) have the later runs. The earlier ones, without the verification of nodes, volume markers and the cluster version:

| a5406dcd | s |
|---|---|
| Start | 131; 115; 95 |
| Stop after the start | 0.24; 0.16; 0.25 |
| Stop after the pause | 0.34; 0.21; 0.23 |
| Stop after the leader's kill | 1.03; 0.86; 0.89 |

The first guess was that idle servers or the CLI had new work. To test it, the script's cluster was started with 40 servers and stopped, and CPU time was read from `/proc`.

| For each server | a5406dcd | c572fcf3 |
|---|---|---|
| CPU until the first stop, s | 6.3; 5.2; 5.3 | 4.2; 3.7; 3.8 |
| Idle in the next 6 s, % of a core | 8.8; 9.2; 9.1 | 8.6; 8.7; 9.1 |
| Idle in the 8 s after those, % of a core | 5.7; 6.0; 6.1 | 6.1; 6.1; 6.2 |
| Loopback packets a second meanwhile | 149; 145; 144 | 148; 152; 150 |
| During moves, % of a core | 54; 52; 52 | 56; 57; 57 |
| Resident memory, MiB | 170; 168; 169 | 182; 178; 180 |

| For the cluster | a5406dcd | c572fcf3 |
|---|---|---|
| CPU of one `status` command, s | 1.42; 1.19; 1.22 | 0.79; 0.80; 0.80 |
| Start, s | 9.4; 8.1; 8.1 | 6.5; 5.9; 6.0 |
| First stop, s | 0.09; 0.08; 0.07 | 0.09; 0.15; 0.10 |
| A stop after 3 s of moves, s | 0.03; 0.02; 0.03 | 0.04; 0.07; 0.03 |

- The guess was wrong at this size. An idle server uses the same CPU within 3%, and the CLI uses a third less.
- The script did not change between the two commits, and `--start-timeout` affects no figure.
- The builds differed in another way. The start-up training of a5406dcd failed, so it had no class archive until 4fb1178c. That is the likely reason for the cheaper start and CLI.
- A server uses 9% more CPU during moves, and the script sends each stop during moves.
- At 6 to 9% of a core each, 400 idle servers need 24 to 36 of the 32 cores, and the later runs had a load average of 280 to 520. A stop there mostly waits for the scheduler.

**The cause is not established.** The likeliest one is that on a saturated machine a little more work, a slower host, or a stop that comes earlier in the JVMs' warm-up multiplies each wait.
Time to safe in `archive` is unchanged, which agrees with that. Work that grows with the number of servers would not show with 40 of them. The test that is missing is to run both
commits in turn with 400 servers on one machine. No code was changed.
