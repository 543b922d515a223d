# Open problems

Every known fault, missed target and regression of version 0.4.0. None is known to lose an acknowledged write or to break a stop or an abort.

## Faults

| Area | Fault |
|---|---|
| Repair | A server with a hung disk still sends heartbeats, so it never counts as lost. It is even chosen for new replicas, and removals and repairs that involve it stall until it is killed. The simulator's liveness check excuses this. |
| Repair | A server that sends but does not receive stalls up to four replica moves. |
| Repair | A repair that needs chunk moves waits under a hold. An optional rebuild that is slower than its shard's writes never ends. |
| Repair | One of 2,000 random full clusters (seed 1485) overfilled a simulated disk by 8%. It did not recur after the planner changed; the cause is unknown. |
| Copies | In one of 100,000 seeds (210335 at commit 6e684c02) a confirmed reshard never caught up with its changes. The cause is unknown. |
| Copies | A slow or rebuilding replica slows or pauses the moves into its shard. An absent one pauses them for 15 s, and needs a rebuild if a job then goes on without it. |
| Damage | A received file whose first or last block, index or footer is damaged between its read-back and its ingestion ends the server. The file is deleted, so that a restart fetches it again. It should fail only the copy. |
| Damage | Damage in a level-0 file stops all replicas of its server. Damage in a log or on a coordinator stops the node. `EIO` on a log write blocks the log. |
| Damage | A shard with no undamaged replica can be salvaged, but is not repaired in place. |
| Damage | A rebuild of a replica that is only behind the log does not verify its source. A difference soon after a rebuild is only reported. |
| Recovery | A group of three still [waits](../docs/consensus.md) if a second replica crashes within 2 minutes of a silent death, or if one of three coordinators stays off after all stopped. |
| Store | On one-core servers, loading 12 GiB ended at about 2.9 GiB with `OVERLOADED`. The probable cause is that compaction, at its low priority, gets no processor. |
| Store | A slow reader keeps the overwritten rows of all replicas of its server on the disk. Mass deletes free their space after 10 to 14 s. An ingestion may wait 2 s for a compaction. |
| Backup | A backup fails if all replicas of a shard restart during its upload. `backup --output` is not one instant if it takes over 5 s. |
| Placement | Retired shards keep their empty replicas. A drain still follows its rule. |
| Router | A write from a client that half-closes at once, such as `nc -N`, is refused with an error. |
| Page | A repair has no finish time. Only the latest 100 to 200 ended jobs are listed. A healthy `node remove` was once shown as degraded. |

## Missed targets

[Transfers](../docs/transfers.md#measured) and [benchmarks](../docs/benchmarks.md) have the figures, and [pacer.md](pacer.md) the bottlenecks.

| Target | State |
|---|---|
| Write p99 within 1.5 times its value when stopped | 1.3 to 2.6 times on `dense`, 1.7 on 400 servers, and 3 to 18 ms on one machine |
| 400 MiB/s on one machine | At the disk's roofline of 280 |
| 1,500 MiB/s on 400 one-core servers | 600, and falling toward the end. No rebalance there ran to its end. |
| Rates within 20% from run to run | 102 to 141 on `dense`, and 55 with two slow machines |
| A dry run's estimate | 48 to 58% too short, before the last changes of the pacer |
| Repair at 600 MiB/s on `dense` | Not measured. Three recipients bound it at 450. |
| Bytes that placement moves in mixed clusters | 1.35 to 1.41 times the least |
| Write p99 during a backup | 1.5 to 1.6 times, on a busy machine |
| Planning at 999 servers | A tick takes 24 ms at p99 and at most 91 on a busy machine, which can delay a stop |

## Regressions since 0.3.0

- A voter that was cut off for over 2 minutes, and returns while another replica is down, cannot help its group.
- Heartbeats are 50% more frequent, and a pause of over 700 ms causes an election.
- Moves of empty chunks took 1.8 times the CPU when size samples stopped deciding deletions.
- Each row written after the first repository backup takes 16 more bytes.
- A backup of 1 GB took 39 s with the new pacer and 12.6 s before it, once, on an overloaded machine.

## Not built

- A server's logic uses one core. Chunks do not split.
- A rebuild exports rows instead of sending the store's files, and begins again if its source restarts.
- A restore passes through the logs. An incremental backup scans all rows. Backup, export, import and salvage have no HTTP routes.
- The upgrade from 0.2.0 reads every row.

## Not verified

- Most new regression tests were not run against e40c0ae.
- No run on 1,000 machines, on AArch64, under a real cgroup limit, or under systemd with the new unit.
- Backup and restore were not timed on `dense`.
- That a revocation ends with a membership change is argued, not model-checked. The `EIO` test checks only how the error is classified.
