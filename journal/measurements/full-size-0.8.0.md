# The main job at full size, in 0.8.0

## Question

Do the gains that one machine and the simulator show for [the bottlenecks of 0.7.0](full-size-0.7.0.md) hold with 400 servers, 4,000 shards, 1.8 million chunks, 60,000 writes a second and a leader fault every 3 s? What limits each phase now, and what does a restore cost?

One machine cannot answer that: it carries a thirtieth of that load on as many shards, and has no network. A smaller cluster cannot either, because the costs in question grow with the number of shards and servers.

## Answer

**The gains in coordination hold, but most targets are still missed, and RESP failed more operations.** No node crashed, all 44 histories passed (16 of them under load), and none of the Java clients' 25 million writes failed.

This is **one run** of b10d680c, and its machines were worse than those of 0.7.0: other tenants took 13 to 16% of the servers' time instead of 5 to 6, and over 50% of some. The median write took 13 ms instead of 10 without a job, and its p99 91 ms instead of 48.
So a latency here cannot show a gain or loss of under about a factor of two.

| Figure | 0.7.0 | Now | Target | What stands in the way |
|---|---|---|---|---|
| Commits in the 500 ms after a step-down; after a kill, over the steady rate | 28%; 14% | **81%; 59%** | 80%; 70% | The first 250 ms after a kill have 47%. Compilers take 0.4 of a core on the coordinators. |
| Time to safe, median and p99, ms | 63; 310 | 50; 460 | 30; 100 | The median is three writes of 16.5 ms. A stop waits for the slowest shard with a commit in flight, and the p99 of any write was 163 ms. |
| The slowest stop under step-downs; kills; pauses, ms | 352 in all | 299; 222; 669 | 100; 100; 450 | The same. A pause adds its timeout of 350. |
| Write p99 to moving chunks, ms | 861 | **323** | 150 | It is now twice the p99 of all writes, and was 15 times. |
| Slowest write at the commit of a 25% reshard, ms | 2,236 | **1,039** | 500 | The barrier over 2,741 shards: 251 ms to prepare, 48 to commit, 470 until all had applied. The slowest RESP write without a job took as long. |
| Failed RESP operations in those phases | 154 | **818** | 0 | [Connection proofs](../bugs/resp-at-full-size.md) |
| From a zone's return until `health` passes, s; failed RESP operations meanwhile | 52; 710 | **22; 45** | 20; 0 | [Cold code](../bugs/zone-return.md) |
| A full backup, and its cut, s | 120; 94 | **31; 16** | 15; 3 | It waited 6 s for the last servers to open the repository, and the cut took two attempts. The upload's limit was 8.6 s instead of 5.1. |
| 64 drains at once, chunks a second | 100 | **4,383** | 3,000 | |
| A restore, s | 76 for 64 GiB, with 55 idle | 41 for 6 GiB | 20 | Not comparable. The limit is 12.8 s, and the servers were 54% idle. |

## Setup

As for [0.7.0](full-size-0.7.0.md#setup), by the commands of [the manual](../../docs/performance.md#run-it), with these differences. Consecutive servers lay in different zones. The stops came every 0.31 s. The reshard was aborted at a fifth.
The median link carried 133 MiB/s, and each of the repository's two 47. The run took 690 cores for 17 minutes.

## Phases

**Least** times are counted as there; that of a stop is two median writes. Write latencies are those of the Java clients.

| Phase | Leader faults | Time; least, s | 50% / 90% / all servers finished, s | Stops and aborts, ms | Writes p50 / p99 / max, ms | Failed RESP | Computing / sending / disk / stolen / idle, % | What it waited for, and why the last were last |
|---|---|---|---|---|---|---|---|---|
| Stopped | None | 15 | | | 13 / 91 / 450 | 0 | 18 / 29 / 6 / 13 / 34 | The server with most of the slowest writes lost 38% to other tenants. |
| Rebalance with 241 stops: 206,000 chunks | Mixed | 94 | Unfinished by design | p50 50, p99 460, max 669; least 33. 164 met 200 moves or more. | 17 / 163 / 1,713. To moving chunks: 20 / 323 / 1,144 | 372 | 16 / 29 / 7 / 16 / 31 | 31 faults gave 31 terms. |
| Further rebalance: 754,000 chunks, 96,000 moves | Mixed | 113; 32 for 250 slots and five commits a move | Ended by the script's timeout, with about 5% left | | 17 / 163 / 1,449 | 0 | 16 / 31 / 7 / 14 / 32 | 227 open moves: 30% queued at the donor, 26% copying, 25% frozen, 19% committed. 850 commits a second, as in 0.7.0 with faster writes. |
| Reshard of 25%, aborted | Mixed | 1.2 | | Abort: 84 | 17 / 122 / 343 | 0 | 15 / 31 / 7 / 14 / 34 | |
| The same, committed: 449,674 chunks, 4,943 runs | Step-down | 6.0; 0.1 | 6 / 6 / 7 | | 17 / 266 / 1,344 | 0 | 22 / 34 / 5 / 9 / 30 | 85% of the moves waited for the job's other copies. The slowest write came before the cutover. |
| Full backup of 5.5 million rows | Step-down | 31; 8.6 | 25 / 28 / 31 | Its hold: 1,194 | 17 / 198 / 1,056 | 0 | 21 / 31 / 6 / 12 / 31 | 16 s until the cut. The last three servers had 1.1 to 1.4 times the work, and one lost 41%. |
| `verify --new`; `backup prune` | Step-down | 11; 8.6 and 5.8 | | | 17 / 171 / 701 | 1 | 19 / 30 / 6 / 14 / 31 | The repository's machines were 49% busy. |
| A zone without power for 40 s (134 servers, 2 coordinators), during a rebalance with 129 stops | Step-down | 64 | | p50 60, p99 219, max 434 | 28 / 455 / 3,265 | 4,933 | 24 / 33 / 6 / 14 / 24 | The failures include those of connections to that zone's routers. |
| The zone's return; its first 11 s also belong to the row above | Step-down | 22 | | | 24 / 253 / 2,055 | 45 | 28 / 31 / 5 / 13 / 23 | The busiest machine was 89% busy. |
| 64 drains: 24,535 chunks | Step-down | 5.6, after 8 to submit them | | | 27 / 308 / 3,400 | 317 | 29 / 36 / 7 / 10 / 18 | Compactions took 0.18 of a core on each server. One server, 82% busy, had a replica for 171 of the 200 slowest writes. |
| Incremental backup of 2.6 million rows | Step-down | 27; 4.2 | 16 / 22 / 26 | Its hold: 837 | 18 / 163 / 1,025 | 445 | 21 / 30 / 6 / 13 / 30 | 9 s until the cut, 5 of them for the repository's opening. The last servers had up to twice the work, and one lost 51%. |
| Restore of 6.5 million rows from two layers, without load | None | 41; 12.8 | 36 / 37 / 40 | | | | 21 / 12 / 0 / 12 / 54 | Compilers took 0.16 of a core. The repository's machines were 39% busy. The wait was not traced. |

About 2,000 more RESP operations failed between the phases, most of them when the load began. After the restore all 3.8 million preloaded rows were read, and each was an intact version of its key. They were not compared with the instant of the cut. The map ended with 14,908 runs. The coordinators' peak resident memory was 0.6 to 0.8 GiB.

Commits a second in the further rebalance, by the time since the fault:

| Fault (count) | 0 to 0.25 s | to 0.5 | to 0.75 | to 1 | to 1.5 | 1.5 to 3 |
|---|---|---|---|---|---|---|
| Step-down (10) | 756 | 844 | 951 | 976 | 836 | 988 |
| `kill -9` (12) | 419 | 641 | 776 | 850 | 774 | 895 |
| SIGSTOP (14) | 0 | 421 | 881 | 957 | 941 | 1,004 |

## The bottlenecks now

1. **The tail of a single write.** Stops, freezes, cutovers and cuts all wait for the slowest of many shards. A server sends 4,100 packets a second for its 150 writes, and these machines spend twice as long on sending as on computing.
2. **RESP's connection proofs,** which turn a stall into errors.
3. **A backup's start.** Every server opens the repository before the cut, with a cold S3 client, and the job waits for the slowest for 5 to 6 s.

Not run: full chunks, a split, a fragmented map, and a slow network.
