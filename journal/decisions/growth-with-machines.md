# Growth with the machines, up to 1,000

## Questions

[Two runs on 400 one-core servers](where-the-time-goes.md) had small chunks and no idle processor time. One machine cannot answer the questions that they left, because its servers share cores, a disk and loopback.

| Machines | Question |
|---|---|
| 12, then 48 servers of 4 cores | With full chunks and equal rows for each server, do moves, repair, backup and restore reach three times the rate? What limits a recipient that has idle cores? How does 0.6.2 do on the same 12? |
| 400 servers of 2 cores | What is the time to safe beside 250 full chunks, under each fault? What do users see of a silent death during a rebalance, and of a power cut that one machine does not survive? Do a backup with default settings, a schedule and a prune succeed across 4,000 shards? Does RESP carry the full load from a cold start? |
| 1,000 machines | Does the cluster form, keep its leader without a fault, and cut about 10,000 shards? Is the time to safe within 1.5 times that of 400? |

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
