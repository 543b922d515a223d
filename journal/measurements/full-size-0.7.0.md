# The main job at full size, in 0.7.0

## Question

Does the main job run with 1.8 million chunks, 400 servers (4,000 shards, all with rows), 60,000 writes a second, 250 moves at once and a coordinator leader change every 3 s, all together? Where does its time go?

One machine cannot answer that. It ran 4,000 shards and 1.8 million chunks on 12 servers, but only at 2,000 writes a second, and its servers share cores, a disk and loopback.

## Answer

**It runs.** No node crashed, and all 14 load histories and the history of the stops passed the check of `shardfence bench`. None of the Java clients' 41.6 million writes failed, also through the power loss of a zone.
The backup almost starved: it took 29 leaderships to get its cut ([limits-1](../bugs/backups-2.md)). RESP operations failed in small numbers in several phases, and for 47 s through restarted routers.

**Every figure is from a single run** of 0.7.0 (8c285cba). The chunks held about 3 KiB each, so the run shows the cost of the number of chunks, not that of their bytes.

## Setup

- 400 servers on 200 virtual machines of 3 cores, in three zones. 5 coordinators, 14 load machines, 2 machines with SeaweedFS and an operator had 4 cores each. TLS, `init`'s placement and default settings.
- The first 1,000 shards began with 13 times the chunks of the others. 3.7 million rows of 1 KiB were preloaded, and `shard list` showed bytes on all 4,000 shards.
- A tenth of the writes inserted. Twelve load machines used the Java client, and two RESP.
- The network runs in user space on the machines' own cores, and counts as **sending**, with the kernel. The median link carried 119 MiB/s (one zone measured) and the disk 1,660. Processor speeds differ by up to a factor of 2. **Stolen** is time taken by other tenants.
- `scripts/measure-machines` ran the stages, with added phases. Its report halves **computing** if a machine has two servers; the table corrects that.
- **Mixed** faults are step-down, `kill -9` and SIGSTOP of the leader, one every 3 s, changing kind every 15 s.

## Phases

The **least time** of a copy is its uncompressed bytes times three replicas over the 200 links. That of a backup is its stored bytes over the repository's two links of 88 MiB/s. That of a stop or abort is two replicated commits of 10 ms, the median write.
Write latencies are those of the Java clients.

| Phase | Leader faults | Time; least, s | 50% / 90% / all servers finished, s | Stops and aborts, ms | Writes p50 / p99 / max, ms | Computing / sending / disk / stolen / idle, % | What it waited for, and why the last were last |
|---|---|---|---|---|---|---|---|
| Start, without load | None | 28 until healthy | 5 / 6 / 13, until listening | | | 37 / 15 / 1 / 3 / 44 | Compilers took 0.27 of a core on each server. The last servers were not traced. |
| Preload of 3.6 GiB | None | 23; 0.5 | Load machines: 23 / 24 / 24 | | | Not computed | 160,000 writes a second |
| Stopped | None | 15 | | | 10 / 48 / 465 | 16 / 37 / 7 / 5 / 36 | The leader's event loop was 22% busy. |
| Rebalance with 109 stops: 549,000 chunks, 1.3 GiB | Mixed | 135; 0.2 | Unfinished by design | **p50 63, p99 310, max 352**; least 20. 82 met 200 moves or more. | 12 / 59 / 2,560. To moving chunks: 22 / 861 / 2,734 | 17 / 38 / 7 / 6 / 32 | The six slowest stops began 0.17 to 0.76 s after a `kill -9` or SIGSTOP. The slowest write was to a moving chunk. 9 RESP operations failed. 44 faults gave 60 terms. |
| Rest of the rebalance: 460,000 chunks, 60,843 moves | Mixed | 77; 0.2 for the bytes, or 12 for 250 slots and five commits a move | 73 / 75 / 76 | | 11 / 61 / 912 | 17 / 39 / 7 / 5 / 33 | 191 open moves: 30% frozen, 25% queued at the donor, 24% copying, 20% committed. The leader's loop was 67% busy. No tail: the slots are shared by all servers until the end. |
| Reshard of 25% to 1,000 shards, aborted at half | Mixed | 3.3 | | Abort: 109, with 2,146 moves | 16 / 87 / 512 | 21 / 42 / 6 / 4 / 27 | |
| The same, committed: 449,901 chunks, 5,907 runs | Mixed | 8.3; 0.2 | 6 / 6 / 7 | | 15 / 1,094 / 2,236 | 21 / 41 / 5 / 4 / 28 | The cutover. 88% of the moves waited for the job's other copies. Two of the last three servers lost 27 and 40% to other tenants. 6 RESP operations failed. |
| Full backup of 6.1 million rows | Step-down | **120; 5.1** | 111 / 117 / 120 | Its last hold: 640 | 14 / 208 / 814 | 21 / 40 / 6 / 6 / 28 | **94 s for the cut: 28 leaders began it again.** The upload and publication took 26 s. |
| `verify --new`; `backup prune` | Step-down | 14; 5.1 and 7.5 | | | 13 / 148 / 673 | 21 / 39 / 5 / 5 / 29 | The repository's machines were 57% busy. |
| A zone without power for 49 s (134 servers, 2 coordinators), during a rebalance | Step-down | | | 18 stops, until the restart had ended: p50 76, max 214 | 22 / 253 / 2,207 | 20 / 44 / 7 / 6 / 23, of the survivors | No status showed an unavailable shard. Moves paused for about 12 s, and then ran at 850 a second. |
| The zone's return | Step-down | 52 until `health` passed with no node down | 7 / 8 / 10, until listening | | 16 / 208 / 1,874 | 27 / 39 / 5 / 6 / 23 | The other 42 s were not traced. Through the restarted routers, RESP had a p99 of 10 s and 710 failures in 47 s. |
| 64 drains at once: 6,690 chunks | None | 66, unfinished | | 56 aborts, all OK | 16 / 208 / 1,440 | 20 / 40 / 7 / 6 / 27 | 100 chunks a second. 64% of the moves were queued at their donor. |
| Incremental backup of 4.1 million rows | Step-down | 55; 3.4 | 43 / 50 / 56 | Its last hold: 552 | 14 / 198 / 1,830 | 22 / 39 / 6 / 6 / 29 | 26 s and four backup ids for the cut. 139 RESP operations failed. |

One RESP load machine got no reply while the zone was down. By reading, its 48 connections go to consecutive servers, which were then all in that zone, and `bench` has no timeout for RESP. The table leaves those 280,000 operations out. The other had no failure then.

The map ended with 28,662 runs and 189,694 changes. Peak resident memory was 0.7 to 0.8 GiB on three coordinators, and 2.0 GiB (at most 2.2) on 54 sampled servers.

Not run at this size: a restore, snapshots of each shard, a split, a reshard of a heavily fragmented map, and a slow network.

## The bottleneck to attack first

**A new leader's takeover of the moves.** For most of a second after each failover few moves commit, although the election takes 12 to 50 ms after a step-down, and the servers are a third idle.
These are commits a second in the rest of the rebalance, by the time since the fault:

| Fault (count) | 0 to 0.25 s | to 0.5 | to 0.75 | to 1 | to 1.25 | to 1.5 | 1.5 to 3 | Mean |
|---|---|---|---|---|---|---|---|---|
| Step-down (6) | 325 | 380 | 911 | 1,265 | 1,131 | 1,363 | 1,268 | 1,082 |
| `kill -9` (10) | 124 | 155 | 169 | 536 | 658 | 772 | 1,033 | 718 |
| SIGSTOP (7) | 10 | 119 | 66 | 498 | 677 | 870 | 1,007 | 690 |

That gap costs 15 to 30% of the rebalance's rate. The six slowest stops fell into it. Chunks that are frozen at the fault stay frozen through it: writes to moving chunks had a p99 of 861 ms against 59 for all writes, and RESP fails at 1.8 s.
The gap is not the only limit: between faults, 250 slots gave about 1,300 commits a second, so a move holds its slot for 0.2 s where five commits need 0.05.

The cause is a guess from reading. `Leader.start` (Leader.java:194) queues a list for each of the 4,000 shards, and each costs its shard a log entry. A freeze (Cutover.java:58) joins the same queue at its end, and a commit needs receipts of the new term.
After `kill -9` the leader also runs cold code: its machines' compilers took half a core. Send the lists of shards with copies first, and spread the others over seconds. The backup's cut waits for the same round.
