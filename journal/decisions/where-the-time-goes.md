# Where the time goes on separate machines

## Questions

No version since 0.5.0 has run on separate machines. One machine cannot answer these, because its servers share cores, a disk and loopback.

| Machines | Question |
|---|---|
| 12 servers | Does a cluster with ten shards a server, copysets and commit witnesses form and serve over TLS? What do a preload, a move and a backup cost a one-core server, and so how much data fits into a run on 400? |
| 400 servers | How far are a rebalance, a reshard, a repair, a backup and a restore from the hardware's limit, and is the cause computing, waiting or the tail? |
| 400 servers | What is the time to safe with 4,000 shards under each fault, and what did the slowest stop and write wait for? Are there elections without a fault? |
| 400 servers | Does a cut succeed across 4,000 shards under load? Do 400 routers carry the full load? |

## Method

`scripts/measure-machines` runs the stages and prints the tables; [the manual](../../docs/performance.md#separate-machines) has its commands. All runs use TLS, `init`'s placement, two chunks for each shard, and
JSON rows of 1 KiB that compress sevenfold. The rows begin on a quarter of the shards. Half of the writes insert, and the others follow a Zipf distribution on each of the load machines.

The servers are virtual machines with one core and 4 GiB, whose speeds differ by up to a factor of 2. Coordinators, load machines and the repository's machines (SeaweedFS) have 4 cores.
Every packet passes a tunnel in user space on the server's own core, which costs about 0.2 ms. **Sending** is the time of the kernel and of that tunnel. **Stolen** is time in which the machine's host ran other tenants.

**The limit** is the compressed bytes that a job must deliver, divided by the summed rate of the machines that receive them. A machine's rate is the smaller of its disk's and its link's, measured in the same run while
all machines send to a neighbour. It assumes a free core and no latency. A server has **finished** when it has sent, received and read 98% of its bytes of the phase.

## 400 servers, commit 260697ba

4,000 shards and 32 GiB of rows, in chunks of 4 MiB. The preload peaked at 160,000 writes a second and took 227 s, so more rows did not fit into the run. The median server's link carried 98 MiB/s.
The histories of all ten load machines passed, and no operation failed. The coordinators collapsed, so the run was ended before the reshard, the repair, the restore and the load through RESP.

| Phase | Time; limit, s | 50% / 90% / all servers finished, s | Computing | Sending | Disk | Stolen | Idle | Write p50 / p99 / max, ms | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|
| Start, until healthy | 23 | | 34% | 13% | 0% | 6% | 47% | | |
| No load | | | 10% | 13% | 0% | 9% | 68% | | |
| 60,000 writes/s, stopped | | | 19% | 41% | 2% | 13% | 24% | 21 / 672 / 3,538 | |
| Rebalance of 27.7 GiB | 119 to the last commit, and never `balanced`; 0.5 | 96 / 102 / 170 | 25% | 44% | 1% | 15% | 15% | 33 / 339 / 4,308 | Slower machines: with 1.0 to 1.2 times the median's bytes, two of the last three had no idle time. Their moves froze, stalled and were repeated, 41 times. |
| First full backup, under load | Failed after 100 | | 29% | 43% | 1% | 17% | 10% | 30 / 609 / 18,034 | It waited for every server to open the repository, and the slowest had no time for a thread of low priority. |
| Full backup of 44 GiB, without load | Uploaded in about 45, and not published 110 later; 7 | | 12% | 16% | 0% | 8% | 63% | | All waited for one server, which read the 4,000 shards' records and began again at each change of the leader. |

The shares are those of the servers, up to the 90%. Of the rebalance's commits, 10% were done after 27 s, half after 62 s and 90% after 89 s.

| Stops and aborts, without load | Count | p50 / max, ms |
|---|---|---|
| While the balancer searched, most of them under a step-down every 3 s | 7 | 473 / 929 |
| While it did not | 6 | 56 / 58 |

**What the machines waited for.** The servers' event loops waited for their own core during 44% of the rebalance, and the transfer threads during 26%. The coordinator leader's event loop was 90 to 95% busy.

**The slowest stop** (929 ms) was committed after 54 ms, and its reply waited behind the leader's other work. A profile of that phase has 47 to 67% of the event loop in `Balancer.openMoves`, and 10 to 12% in `status`.
A search that opened no move was repeated for each of its queue limits, and after every applied entry. One that did open moves spent its time on building its lists, and so opened only a few.

**The slowest write** (18 s) went to shard 548, which did not move. Its leader was the slowest server, which had no idle time and lost a quarter of its core to other tenants. That server was a replica for
411 of the 600 slowest writes. Servers were judged slow 75 times and normal again 67 times, so leaderships kept returning to it.

**Elections without a fault.** The coordinators had 12.

| Count | Cause |
|---|---|
| 1 | The leader's machine lost half of its time to other tenants, during the preload. |
| 1 | It followed the start of a profiler in the leader by about a second. |
| 10 | At the end of the rebalance the searches and the queries saturated each leader. Its round trips rose to between 290 and 440 ms, so it judged its network slow and handed over, or its followers timed out. |

The measurement itself caused most of those queries. The sampler scraped all five coordinators each second, for which the leader built five `status` and five `shard list` replies, and the load machines asked for five more. That
used up the half of the thread that queries may take, also in an idle cluster, so no query was answered within 0.7 s. The first guess for that, a fault in the brief status, could not be reproduced. Later runs send about two such queries a second.

The shards had 476 during the rebalance. They were not traced singly.
