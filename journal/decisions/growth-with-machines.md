# Growth with the machines, up to 1,000

## Questions

[Two runs on 400 one-core servers](where-the-time-goes.md) had small chunks and no idle processor time. One machine cannot answer the questions that they left, because its servers share cores, a disk and loopback.

| Machines | Question |
|---|---|
| 12, then 48 servers of 4 cores | With full chunks and equal rows for each server, do moves, repair, backup and restore reach three times the rate? What limits a recipient that has idle cores? How does 0.6.2 do on the same 12? |
| 400 servers of 2 cores | What is the time to safe beside 250 full chunks, under each fault? What do users see of a silent death during a rebalance, and of a power cut that one machine does not survive? Do a backup with default settings, a schedule and a prune succeed across 4,000 shards? Does RESP carry the full load from a cold start? |
| 1,000 machines | Does the cluster form, keep its leader without a fault, and cut about 10,000 shards? Is the time to safe within 1.5 times that of 400? |
| 12 servers of 4 cores, once more | Does the final [gate for ingestions](../bugs/level-0-collapse.md) move at full speed on servers with many full chunks, and keep users' writes from failing under frequent stops and aborts? |

No more than 500 machines were to be had, so the last questions were put to 950 servers on 475 machines of 2 cores, beside 25 for the other roles. **No run of this version had 1,000 machines.**

## Method

As in [the earlier runs](where-the-time-goes.md#method), which also define the columns: TLS, `init`'s placement, default settings except for a repair timeout of 5 s, and JSON rows of 1 KiB that compress sevenfold.
The machines are virtual, and every packet passes a tunnel in user space on their own cores. Their speeds differ by up to a factor of 2, and other tenants take a varying share. **Each figure is one run.**

## 12 and 48 servers, commit 271f1cb5

Each server had 4 cores, 1.5 GiB of rows before replication in chunks of 56 MiB, and 500 writes a second through RESP, half of them inserts. The repository had a machine for every six servers. The links carried 145 to 160 MiB/s and the disks over 2,000.
The rows began on a quarter of the shards, which lie on all servers, so every server both sent and received. 0.6.2 ran afterwards on the same 12 machines, which by then lost 11% of their time to other tenants in place of 3%. All 50 histories passed.

| Job | 0.6.2, 12 servers: GiB, s, MiB/s | 12 servers | 48 servers | 48 over 12 | Write p99, ms: 0.6.2, 12, 48 |
|---|---|---|---|---|---|
| None | | | | | 53 to 68, 42 to 65, 53 to 122 |
| First rebalance | 13.6, 36, 390 | 13.8, 24, 600 | 55.4, 31, 1,840 | 3.1 | 198, 293, 293 |
| Reshard back | 14.0, 40, 360 | 14.1, 28, 520 | 56.8, 28, 2,080 | 4.0 | 68, 91, 1,042 |
| Second rebalance | 14.1, 43, 340 | 14.1, 25, 590 | 56.7, 27, 2,130 | 3.6 | 110, 75, 91 |
| Repair, from its decision | 4.9, 31, 160 | 4.8, 28, 180 | 4.8, 11, 470 | 2.6 | 279, 339, 253, with the death |
| Full backup | 18.6, 102, 190 | 18.5, 56, 340 | 74.2, 67, 1,130 | 3.3 | 95, 71, 91 |
| Restore, without load | 18.6, 88, 220 | 19.2, 25, 780 | 74.2, 32, 2,350 | 3.0 | |

| Phase at 48 servers | Time; limit, s | 50% / 90% / all servers finished, s | Computing | Sending | Disk | Stolen | Idle | What it waited for |
|---|---|---|---|---|---|---|---|---|
| Stopped | | | 14% | 30% | 6% | 7% | 42% | |
| Second rebalance | 27; 5.6 | 22 / 24 / 24 | 26% | 39% | 5% | 4% | 25% | The pacer, for 86% of the open moves. A server received 130 MiB of rows a second. |
| Reshard | 28; 5.6 | 22 / 23 / 24 | 27% | 39% | 5% | 4% | 25% | The same. Its commit stopped the writes of all 960 chunks for up to 1.5 s. |
| Repair | 11; 0.3 | | 18% | 34% | 7% | 6% | 35% | The copies took 5 s, and the comparison with a second replica the rest. |
| Full backup | 67; 9.4 | 55 / 66 / 67 | 25% | 34% | 6% | 5% | 31% | 10 s before the first upload. Then the pacer, which cut the rate 1,376 times, from 0.8 of a core on each server to 0.5. |
| Restore | 32; 9.4 | 27 / 30 / 31 | 21% | 13% | 1% | 3% | 62% | 14 s before the first transfer, against 8 on 12 servers |

Twelve servers form four disjoint copysets, so a repair there has two sources, and those two also make every comparison. That took 12 of its 28 s.

**A collapse.** The rehearsal on 12 servers sent a stop every 0.3 s during a rebalance and a reshard, and then aborted a reshard every second. For 42 s the median write took 1.8 s, and 37,902 operations failed.
Two of eleven servers had ingested 130 received files into level 0, where the others had 2. A file goes there while a compaction of level 0 runs, and those files cause further such compactions. At 59 files the store
throttled the users' writes, and went on ingesting. Full chunks had never met frequent stops before.

A power cut of all 12, after which one did not return, ended with every shard serving 10 s after the start, and lost no acknowledged write.

## 12 servers again, commit 66bc9c7f

That commit was d4e8dec2 with the first [gate for ingestions](../bugs/level-0-collapse.md), and the load used the Java client. These were other machines, which lost 20% of their time to other tenants, and some 55%, so the rates cannot be compared.
The same stops and aborts failed no operation, although three servers still ingested 61 to 116 files into level 0. But a rebalance took 107 s and transferred almost nothing for 38 of them, a reshard took 118 s, and a repair during a rebalance 86 s,
with one write of 10 s. The gate's fallback was changed for that. [The changed gate](#12-servers-with-the-final-gate-commit-253ca09c) ran last. A cold start of RESP there failed 2.6% of the first 10 s of operations. All 11 histories passed.

## 400 servers, commit 5e244e7d

Each server had 2 cores. The cluster had 4,000 shards, and 60 GiB of rows, later 75, in 1,200 chunks of 51 to 64 MiB, so at most 1,200 shards had rows. Twenty machines sent 60,000 writes a second, a quarter of them inserts.
A reshard took 900 chunks to the first 300 shards, and a rebalance spread them again. The median link carried 126 MiB/s, and each of the repository's six machines 171.
All 102 histories passed. None of the Java client's 54 million operations failed; its timeout of 20 s outlasted the power cut.

| Phase, at 60,000 writes/s | Time; limit, s | 50% / 90% / all servers finished, s | Computing | Sending | Disk | Stolen | Idle | Write p50 / p99 / max, ms | What it waited for |
|---|---|---|---|---|---|---|---|---|---|
| Stopped | | | 10% | 31% | 5% | 3% | 52% | 7 / 42 / 351 | |
| Rebalance of 50 GiB | 14; 0.7 | 9 / 9 / 13 | 20% | 39% | 4% | 4% | 33% | 9 / 48 / 348 | The pacer, for 68% of the open moves. Of its commits 90% were done after 8.4 s, and all after 12.7. The last server was 78% busy and lost 17%. |
| Reshard of 51 GiB; of 56 | 11; 0.7 and 10; 0.8 | 8 / 9 / 11 | 20% | 39% | 4% | 4% | 34% | 9 / 100 / 378 and 9 / 48 / 265 | The slowest writes met its commit. |
| Reshard of 50 GiB, under 6 step-downs | 19; 0.7 | 10 / 11 / 17 | 19% | 39% | 3% | 4% | 34% | 9 / 71 / 518 | The last three servers |
| Reshard, aborted at a fifth | The abort took 0.04 | | 25% | 42% | 2% | 5% | 25% | 12 / 59 / 364 | |
| Rebalance of 56 GiB, with a silent death after 3 s | 17 | 8 / 9 / 15 | 18% | 38% | 4% | 3% | 37% | 9 / 78 / 944 | The dead server's 30 replicas were rebuilt 10 s after its death. |
| Full backup of 62 GiB | 82; 9.2 | 67 / 79 / 82 | 14% | 33% | 4% | 3% | 45% | 8 / 51 / 1,225 | 13 s until the cut, 10 s for two thirds of the rows, and 55 s for the rest, in which the servers' uploads were nearly idle. The repository's busiest machine was 66% busy; the cause was not isolated. |
| Scheduled backups, every minute | 17 and 32 | | 17% | 35% | 4% | 3% | 41% | 8 / 116 / 1,002 | The second ran beside a verification. No scheduled prune ran in that minute. |
| Prune of three backups of four | 17 | | 15% | 33% | 4% | 3% | 46% | 8 / 75 / 571 | |
| Start after a power cut of all, without one server | 12, until every shard served | | 57% | 24% | 1% | 6% | 12% | At most 15,234 | Compiling took 0.6 of a core. |
| Restore of 64 GiB from four layers, without load | 76; 9.8 | 71 / 72 / 75 | 9% | 8% | 0% | 1% | 81% | | No table was transferred in its first 55 s. |

The backup's default cut succeeded at the third attempt, in 251 ms, after the job had raised its pause to 572 ms. After the restore, a tenth of the preloaded rows was read, and intact.

| Fault, every 3 s | Stops, aborts | Time to safe: p50 / p90 / p99 / max, ms | Target for p99 | Beside 200 moves or more: count, p99 | Within 100 ms of the fault: count, p50, max |
|---|---|---|---|---|---|
| None | 277, 16 | 21 / 39 / 91 / 151 | 50 | 196, 77 | |
| Step-down | 289, 15 | 28 / 67 / 152 / 165 | 50 | 201, 120 | 25, 34, 158 |
| `kill -9` | 283, 15 | 29 / 62 / 165 / 177 | 100 | 185, 147 | 23, 57, 172 |
| SIGSTOP | 298, 14 | 31 / 78 / 439 / 783 | 450 | 146, 445 | 23, 381, 455 |

The stops came every 0.31 s, while rebalances and reshards took turns. A copied reshard cannot commit between two such stops, so for the first 75 s they met one whose moves only caught up with writes.
From then on the sender was paused for each commit, 13 times for 0.6 to 6.5 s, and sent the missed stops at once afterwards. The users' writes had a p99 of 71 ms meanwhile.

**The slowest stop** (783 ms) was sent as the paused sender resumed, just after a reshard's commit and 1.5 s after a change of leader. It was logged after 758 ms; whether the sender or the leader delayed it is unknown.
The next 13 all began within 37 ms of a SIGSTOP, and the next leader was elected after 331 to 411 ms, which is the failure timeout. The rest took 25 to 65 ms.

**The slowest writes.** Outside the power cut, the slowest (6.2 s) came in the load's first seconds, while 20 new clients connected to 400 servers, on a shard whose replica lost 60% of its time to other tenants.
The slowest afterwards (1.4 s) went to a chunk of a reshard whose commit met a SIGSTOP of the leader. In most phases one server, either 75% busy or losing 30 to 58% of its time, was a replica for 40 to 80% of the slowest writes.

**Elections without a fault.** The coordinators had none: 119 faults gave 119 new terms. The shards had about one a second. Servers judged their own network slow 49 times, and then handed over their leaderships, and leaders
resigned 102 times for lack of a quorum. Those were not traced singly.

**RESP from a cold start.** All nodes were restarted, and 47 s later the first load machine began; the last began 12 s after it. None of 1.4 million writes failed. Their p99 was 1.5 s for 15 s, and 219 ms from the 20th second, with a median of 16.
On the new cluster at the run's start, 24 operations of about 2 million failed, and their latencies were not recorded. Both times each machine first sent one datagram to every server, because an idle tunnel delays its first packet by up to seconds.

The load machines began so late because their `status` took 10 to 20 s each. A slow query is sent to all five coordinators, and the leader computed every copy in turn, which was 68% of its event loop. Since 4ecb5b6d waiting calls share one computation.

## 950 servers on 475 machines, commit 642fd743

This is a later commit than that of the 400, because the slow `status` would have grown with the shards. It also has the changed gate, and cheaper changes of the topology and cuts.
Each machine had 2 cores and two servers. The cluster had 9,500 shards, and 48 GiB of rows, later 58, in 960 chunks, so nine tenths of the shards had no rows and no writes. Fifteen machines sent the same load.
These machines lost 10 to 14% of their time to other tenants, against 3 to 4% in the run of 400, and one coordinator lost a third. All 32 histories passed, and none of 45 million operations failed. The links were not measured.

| Phase, at 60,000 writes/s | Time, s | 50% / 90% / all servers finished, s | Computing | Sending | Disk | Stolen | Idle | Write p50 / p99 / max, ms | What it waited for |
|---|---|---|---|---|---|---|---|---|---|
| Start, until healthy, without load | 34 | | 44% | 16% | 0% | 9% | 31% | | The last server's first answer, for half of that time |
| Stopped | | | 14% | 27% | 5% | 14% | 40% | 13 / 219 / 923 | |
| Reshard of 39 GiB | 48 | 13 / 40 / 47 | 20% | 30% | 4% | 10% | 36% | 12 / 163 / 1,914 | 711 of 720 chunks were copied after 20 s. One took until about 38 s, for an unknown reason, and catching up with the writes took the rest. |
| Rebalance of 39 GiB | 14 | 7 / 9 / 14 | 22% | 32% | 3% | 12% | 31% | 13 / 116 / 822 | Of its commits 90% were done after 8.0 s, and all after 13.8. |
| Full backup of 50 GiB | 70 | 56 / 65 / 71 | 28% | 30% | 3% | 11% | 27% | 15 / 241 / 1,659 | 23 s until the cut. Eleven servers had not opened the repository after 9 s, and left their uploads to others. |

The default cut across 9,500 shards succeeded at the third attempt, in 1,028 ms, after the job had raised its pause to 1.5 s. **That is the most that it takes by itself,** so this is near the largest cluster of such machines that needs no `--max-pause`.

| Fault, every 3 s | Stops, aborts | Time to safe: p50 / p90 / p99 / max, ms | p99 over that of 400; the target is 1.5 | Beside 200 moves or more: count, p99 | Within 100 ms of the fault: count, p50, max |
|---|---|---|---|---|---|
| None | 311, 15 | 36 / 82 / 171 / 190 | 1.9 | 105, 187 | |
| Step-down | 290, 9 | 44 / 103 / 268 / 403 | 1.8 | 85, 234 | 18, 70, 268 |
| `kill -9` | 254, 15 | 56 / 146 / 304 / 336 | 1.8 | 62, 304 | 20, 114, 314 |
| SIGSTOP | 300, 6 | 48 / 126 / 532 / 723 | 1.2 | 51, 538 | 10, 483, 723 |

The users' writes had a median of 13 ms where those of the 400 had 8, which is about the same ratio. So this run cannot tell the cost of size from that of slower machines.
The sender was paused for the reshards' commits here too. It was often behind its schedule, and then sent its stops back to back, so only a quarter of them met 200 moves.

**The slowest stop** (723 ms) was sent 96 ms before a SIGSTOP of the leader, which had not logged it by then. The next leader was elected after 680 ms, and logged it 32 ms later. The next seven also met a SIGSTOP.

**The slowest write** after the load's start (4.8 s) went to shard 66, which did not move. Two of its three replicas were losing 30 and 59% of their time to other tenants.

**Elections without a fault.** The coordinators had 19 beyond the 124 of the faults.

| Count | Cause |
|---|---|
| 1 | During the backup's cut, the leader's round trips rose to 52 ms. It judged its network slow, and handed over. Its machine lost no time, and its event loop was 40 to 60% busy. |
| 18 | After a fault, the election was won by a coordinator that had judged its own network slow, and another led within 0.8 s. Ten were on the machine that lost a third of its time, and eight on another, within 22 s. |

The shards had about 20 elections a second. Servers judged their network slow 623 times and normal again 533 times, and a slow one hands over about ten leaderships, which accounts for most. No leader logged the lack of a quorum.
No machine's two stores ingested more than 15 files into level 0.

## 12 servers with the final gate, commit 253ca09c

This is the code of 0.7.0, with the sizes of the first run and its load through RESP, but without backups. The servers lost 12% of their time to other tenants: two of them 31 and 47%, and the median one 5%.
**The gate kept the speed of the first run, and the collapse did not recur.** All 7 histories of the load and the commands passed.

| Phase, in order | GiB, s, MiB/s | No gate, s | First gate, s | Stolen | Write p50 / p99 / max, ms | Error replies |
|---|---|---|---|---|---|---|
| Stopped, twice | | | | 11%, 9% | 13 / 219 / 632, then 12 / 87 / 362 | 0 |
| Rebalance | 13.8, 22, 630 | 24 | | 7% | 20 / 293 / 677 | 0 |
| Reshard | 14.0, 22, 640 | 28 | 49 | 9% | 24 / 455 / 1,230 | 0 |
| Rebalance | 14.0, 14, 1,000 | 25 | 107 | 11% | 23 / 219 / 563 | 0 |
| Stops for 100 s | | | | 9% | 14 / 241 / 1,326 | 0 |
| 45 aborts | | | | 12% | 12 / 208 / 934 | 0 |
| Reshard | 14.8, 46, 330 | | 118 | 18% | 17 / 148 / 499 | 0 |
| Rebalance with a silent death | 15.5, 92; repaired after 64 | | 192; 86 | 14% | 23 / 640 / 1,664 | 0 |
| Stops for 45 s, on 11 servers, as before the collapse | | | | 12% | 22 / 155 / 456 | 0 |
| 45 aborts, on 11 servers | | | | 13% | 18 / 105 / 342 | 0 |

Of 19,834 ingested files 13 went into level 0, at most 4 on a server, and no level 0 exceeded 19 files. The runs differ in their machines and in other commits, so the times do not isolate the gate.
The p99 during the first reshard and the second rebalance was five and three times that of the first run. In the reshard of 46 s, one of the last servers lost 62% of its time; whether the gate also delayed it is unknown.
The aborts copied less than before: a server sent 6 and 10 MiB/s, against 15 without a gate and 33 with the first. The cause was not isolated.

- **The preload failed.** It writes as fast as it can, and 6,716 of 18.9 million rows were still refused after its five passes: "a replica's disk is nearly full or too slow". The named shard had a replica on the server that lost 41% of its time, whose level 0 had 15 files and whose disk had room.
  Nothing had been ingested yet. A second preload was killed after half a minute, and the load then used new keys. So it overwrote no preloaded row, and none was read back.
- **A twelfth of the load got no reply after the death,** and the table omits it. `bench` has no timeout for RESP, and stayed connected to the paused server's router. Its check began only when that process was killed, which ended those 112,749 operations as unknown. No other operation failed.
- **One stop took 3.2 s.** It followed a `kill -9` of the leader while two other coordinators of one core were still starting after earlier kills. The next leader was elected 0.9 s after the later of them listened. The next slowest of 547 stops and aborts took 1.1 s.
- The coordinators aborted 19 stalled moves, all 10 to 14 s after the death.
- The first command sender's own writes had a p99 of 4.5 s, probably because it is paused for the reshards' commits. The loaders saw no such delay.

## What stands in the way

| Target | Measured | Limit |
|---|---|---|
| 500 MiB/s into each recipient, within the latency bound | 130 to 150, at 1.7 to 1.8 times the p99 once the JVMs are warm | The pacer, with a quarter of the cores idle. The link would allow about 650. |
| 3,000 MiB/s on 400 servers, with a last tenth of 15% | 3,700 within the bound, and 34% | The last tenth is 4 s of the slowest servers, in a job of 13 s. |
| Three times the rate from 12 servers to 48 | 3.0 to 4.0, but 2.6 for a repair | Half of a repair is the comparison with a second replica. |
| p99 time to safe of 50, 50, 100 and 450 ms | 91, 152, 165 and 439 | A stop needs commits on shards whose own writes had a p99 of 71 ms. |
| At most 1.5 times that on 1,000 machines, and no election without a fault | 1.2 to 1.9 on 950 servers, and one such election, beside 18 repeated ones | Slower machines, and a slow coordinator that still campaigns |
| No failure through RESP on just-started servers | None in one start, and 24 of 2 million in another | |
| A silent death costs 1 s and no error | 944 ms and none | |

Backups and restores of thousands of small shards are far from their limits: 82 and 76 s, against 9 and 10. Each server had only 0.5 GiB, so these runs show the fixed cost of a shard, and not the rate of a full server.

The runs took 976 core-hours: 106 for 12 and 48 servers, 25 for the second 12, 456 for the 400, 369 for the 950 and 19 for the last 12.
