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
| Full backup of 44 GiB, without load | Uploaded in about 55, and not published 110 later; 7 | | 12% | 16% | 0% | 8% | 63% | | All waited for one server, which read the 4,000 shards' records and began again at each change of the leader. |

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

## What changed after that run

| Finding | Change |
|---|---|
| A search built its lists for each queue limit, and scanned all shards for each recipient | It builds them once, keeps the recipients in a heap, and skips limits that would admit no further server. |
| A search had 1 ms, far less than its preparation | It may run for as long as it prepared. |
| Searches followed each other without a gap | One that takes over 2 ms is followed by a pause of 3 times the excess, or 15 times if it found nothing. |
| `status` and `shard list` assessed all shards in one step, with a dozen streams for each | They assess 512 in a step, with loops. |
| A follower sampled every shard's rate at each tick of a rebalance, and discarded the sample at the next | It takes none then. That was a third of a follower's event loop. |
| Nine packets for a write | Two [small changes](packets-per-write.md), with little effect |
| A backup waited for every server, and one server assembled it | A tenth of the servers may be slow at the probe, and the assembly is spread over the servers. |
| A slow server kept regaining leaderships | Each relapse multiplies its recovery delay by 4. |

These were not measured singly on 400 machines, and the second run had other machines: they lost half as much time to other tenants, and the preload took 108 s in place of 227. The sampler also stopped scraping the
coordinators, which may account for much of their recovery. `simulate --scale 400` shows little: the phase of moves took 955 ms of the leader's CPU before and 858 after, and one `status` 111 and 112 ms. It runs that query once, in cold code,
and its clock stands still within a turn, so neither the steps nor the pauses take effect there.

## 400 servers, commit da359b60

The same rows and load. The median server's link carried 80 MiB/s, and each of the three repository machines' 131. All 42 histories passed: those of ten load machines in four runs, and two of the operator's commands.
None of the 53 million operations of the Java client failed.

| Phase, at 60,000 writes/s | Time; limit, s | 50% / 90% / all servers finished, s | Computing | Sending | Disk | Stolen | Idle | Write p50 / p99 / max, ms | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|
| Start, until healthy, without load | 15 | | 38% | 18% | 0% | 6% | 37% | | |
| Stopped | | | 18% | 39% | 2% | 7% | 34% | 11 / 87 / 1,005 | |
| Rebalance of 26.9 GiB | 59; 0.6 | 40 / 45 / 52 | 26% | 43% | 1% | 10% | 20% | 17 / 148 / 1,931 | Slower machines: 0.8 to 1.0 times the median's bytes, 16 to 24% stolen, almost no idle time |
| Full backup, with the default pause | Failed after 53 | | 36% | 40% | 1% | 15% | 8% | 18 / 279 / 5,683 | No cut of all 4,000 shards fitted into 200 ms. |
| Full backup of 38.7 GiB, with `--max-pause 1s` | 65; 14.5 | 45 / 60 / 65 | 31% | 42% | 1% | 14% | 13% | 23 / 230 / 2,012 | Waiting for others: the assembly follows the last upload. |
| Aborted reshard, under step-downs | The abort took 0.14 | | 23% | 44% | 1% | 11% | 20% | 16 / 122 / 1,693 | |
| Reshard of 34.3 GiB, under 54 step-downs | 162; 0.7 | 138 / 141 / 145 | 25% | 45% | 1% | 12% | 18% | 20 / 219 / 2,542 | Waiting for others: all chunks were scanned after about 90 s, and the rest was catching up with writes. |
| Repair of a silent server's 0.4 GiB | 28, with a repair timeout of 5; under 0.1 | 12 / 22 / 24 | 32% | 40% | 1% | 14% | 13% | 20 / 339 / 4,317 | More work: the last three, its peers, had 2.1 to 2.8 times the median's bytes. |
| Incremental backup of 21.6 million rows, with `--max-pause 1s` | 55; 8.2 | 30 / 48 / 55 | 31% | 42% | 1% | 14% | 11% | 23 / 266 / 3,488 | More work: up to 1.8 times the median's |
| RESP, for 30 s from 10 to 20 s after its start | | | 22% | 47% | 1% | 14% | 16% | 433 / 1,871 / 4,620 | |

| Phase, without writes | Time; limit, s | 50% / 90% / all servers finished, s | Computing | Sending | Disk | Stolen | Idle | Why the last were last |
|---|---|---|---|---|---|---|---|---|
| Merge of two layers, beside the final reads | 104 | | 21% | 45% | 0% | 21% | 14% | Not traced |
| Incremental backup of 4.9 million rows | 22; 1.9 | 14 / 18 / 22 | 20% | 21% | 0% | 5% | 54% | More work: 1.3 to 2.0 times the median's |
| Prune of two backups of three, none verified | Still planning after 120 | | 6% | 18% | 0% | 6% | 70% | One server did all the work: 25 CPU-seconds, against under 1 for any other. |
| Restore of 57.5 GiB into a new cluster | 58; 22.9 | 52 / 55 / 57 | 24% | 16% | 0% | 5% | 54% | No tail. The repository's machines sent at their links' rate, which includes the relays between them. |

After the restore, all 33.5 million preloaded rows were read and intact. The 26 million inserted ones were not compared. A backup's progress is counted as the CPU time of its threads, and a silent server was one under SIGSTOP.

| Fault, every 3 s | Stops, aborts | Beside 200 moves or more | Time to safe: p50 / p90 / p99 / max, ms | Target for p99 |
|---|---|---|---|---|
| None | 102, 11 | 42 | 48 / 105 / 163 / 195 | 50 |
| Step-down | 98, 5 | 47 | 63 / 164 / 315 / 377 | 50 |
| `kill -9` | 106, 5 | 18 | 56 / 157 / 320 / 332 | 100 |
| SIGSTOP | 111, 9 | 27 | 44 / 138 / 577 / 640 | 450 |

The faults took turns every 15 s. 387 of the stops came at fixed intervals, and a third of the other commands were aimed at a fault. The rebalance ended after about 80 s, so the later stops met few moves.

**What the moves waited for.** The coordinator named a server's processor for 46% of the open moves, a link for 12% and a disk for 6%. The servers' event loops waited for their own core during 37% of the rebalance.
Its commits reached 10%, 50% and 90% after 8, 24 and 37 s, so the last tenth took 36% of the time, against a target of 15%. The leader's event loop was 57% busy, and the followers' 20%.

**The slowest stop** (640 ms) was committed after 14 ms, as its leader was paused. The eight slowest commands all began within 52 ms of a pause. Those that the old leader had not yet logged were committed after 360 to 470 ms,
which is the failure timeout. The rest is the next leader's wait for the witness shards and the moves' shards, whose own writes had a p99 of 240 ms. Slow stops without a fault were of both kinds: one of 163 ms took 133 to commit, and one of 149 ms took 1.

**The slowest write** (5.7 s) went to shard 908 during the failed backup. Its leader, server-319, had no idle time and lost 23% to other tenants. It was a replica for 245 of the 600 slowest writes.
When a server fell silent, the slowest write of the next 3 s took 0.9 s.

**Elections without a fault.** The coordinators had one, 0.4 s after the rebalance began. The leader's machine was losing 42 to 55% of its time to other tenants, and its event loop ran the first searches in cold code.
The first run had an election at the same moment, so blaming the profiler there may have been wrong. The shards had 20 in 15 s when stopped and 77 during the rebalance. Leaders logged 164 resignations for lack of a quorum in the whole run; the other elections were not traced.

**RESP.** Of 3.4 million operations, 27,148 failed in the first 10 s after the load machines began, while 400 routers connected to 400 servers, and 764 in the rest of the minute. The servers had run for 18 minutes.

## What stands in the way

| Limit | Measurement |
|---|---|
| The users' packets take the core that jobs need. | The load alone takes 57% of a core, 39 points of it in the kernel and the tunnel. A rebalance adds only 12 points, because its threads have a low priority and the slowest servers have no idle time. A link's limit is thus a hundred times away, and these machines cannot show what a server with 8 cores and a real network would do. |
| The slowest of 400 machines sets the tail. | It is a replica for 40 to 70% of the slowest writes, and among the last to finish the rebalance. Nothing moves replicas off a server that is slow but alive. |
| A stop needs commits on busy shards. | Its median of 48 ms is about three of the users' writes in sequence. |
| A cut needs all 4,000 shards within one pause. | 200 ms never sufficed under load, and 1 s did twice. Since this run a job raises its pause by itself, which has not run on separate machines. |
| A prune plans on one server. | See the table. |

Not run: chunks of 56 MB (these had 4 to 7 MiB), a power cut, scheduled backups, a death during a rebalance, 48 servers against 12, and 1,000 machines. [Later runs](growth-with-machines.md) had most of those.
