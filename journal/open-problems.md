# Open problems

Every known fault, missed target and regression of version 0.4.0. None is known to lose an acknowledged write or to break a stop or an abort.

## Faults

| Area | Fault |
|---|---|
| Repair | A server with a hung disk still sends heartbeats, so it never counts as lost. It is even chosen for new replicas, and removals and repairs that involve it stall until it is killed. The simulator's liveness check excuses this. |
| Repair | A server that sends but does not receive stalls up to four replica moves. |
| Repair | A repair that needs chunk moves waits under a hold. An optional rebuild that is slower than its shard's writes never ends. |
| Repair | One of 2,000 random full clusters (seed 1485) overfilled a simulated disk by 8%. It did not recur after the planner changed; the cause is unknown. |
| Copies | Rewriting a cached key that a pass has already sent costs no write credit. A fetch that `--server-rate` blocks restarts every 10 s. Both were found by reading. |
| Copies | A slow or rebuilding replica slows or pauses the moves into its shard. An absent one pauses them for 15 s, and needs a rebuild if a job then goes on without it. |
| Damage | A received file that is damaged between its read-back and its ingestion can end the server, in copies and rebuilds: 8 exits in 153 flipped bits. Every restart recovered. It should fail only the copy. The black-box scenario `dense-damage`, which CI does not run, fails on this. |
| Damage | Damage in a level-0 file stops all replicas of its server. Damage in a log or on a coordinator stops the node. `EIO` on a log write blocks the log. |
| Damage | A shard with no undamaged replica can be salvaged, but is not repaired in place. |
| Damage | A rebuild of a replica that is only behind the log does not verify its source. A difference soon after a rebuild is only reported. |
| Recovery | A group of three still [waits](../docs/consensus.md) if a second replica crashes within 2 minutes of a silent death, or if one of three coordinators stays off after all stopped. |
| Store | On one-core servers, loading 12 GiB ended at about 2.9 GiB with `OVERLOADED`. The probable cause is that compaction, at its low priority, gets no processor. |
| Store | A slow reader keeps the overwritten rows of all replicas of its server on the disk. Mass deletes free their space after 10 to 14 s. An ingestion may wait 2 s for a compaction. |
| Backup | A backup fails if all replicas of a shard restart during its upload. `backup --output` is not one instant if it takes over 5 s. |
| Placement | Retired shards keep their empty replicas. A drain still follows its rule. |
| Router | A write from a client that half-closes at once, such as `nc -N`, is refused with an error. |
| Page | A repair has no finish time. Only the latest 100 to 200 ended jobs are listed. A healthy `node remove` was once shown as degraded. A paused rebuild can show more bytes than its total. |

## Missed targets

[Transfers](../docs/transfers.md#measured) and [benchmarks](../docs/benchmarks.md) have the figures, and [pacer.md](pacer.md) the bottlenecks.

| Target | State |
|---|---|
| Write p99 within 1.5 times its value when stopped | 1.3 to 2.9 times on `dense`, 1.7 on 400 servers, and 3.5 to 5 on one machine. Chunks of 190 KiB and `archive` miss it too. |
| 400 MiB/s on one machine, and twice the best peer | 158 to 202, where the disk allows 280. Kvrocks and Cassandra reach 113 to 161. |
| 40 MiB/s with disks capped at 60 | 29 |
| 24 MiB/s with links capped at 300 Mbit/s | 19.5 committed in one run. Recipients wrote only 0.45 bytes for each, so part was probably staged before, and the true rate is lower. Writes took up to 1.9 s at its start; the suspects are windows kept from the faster link, and kept copies that catch up together. |
| A rate that holds through the last chunk | In a model with slow pairs or uneven servers, the last tenth takes 19 to 30% of the time |
| The `archive` figures of 0.2.0 | Peak writes, write latency, time to safe and moves without load are not won back |
| 1,500 MiB/s on 400 one-core servers | 600, and falling toward the end. No rebalance there ran to its end. |
| 110 MiB/s on `dense`, within 20% from run to run | 50 to 95. Builds near 5f806efc moved 102 to 141 on the same machines, but 80 when rerun afterwards, so the machines explain at least part of that. Stalls of the donors' disks cut their read rates. |
| A dry run's estimate | 48 to 58% too short, before the last changes of the pacer |
| Repair at 600 MiB/s on `dense` | Not measured. Three recipients bound it at 450. |
| Bytes that placement moves in mixed clusters | 1.35 to 1.41 times the least |
| Write p99 during a backup | 1.5 to 1.6 times, on a busy machine |
| Planning at 999 servers | A tick takes 24 ms at p99 and at most 91 on a busy machine, which can delay a stop |

## Regressions since 0.3.0

- **Peak writes of `archive` are 34% lower**: 177,000 a second against 268,000, as medians of three alternating runs. The cause is unknown.
- Moves add 10 to 14 ms to write p99 on one machine, where 0.3.0 added 2 at a fifteenth of the rate.
- A voter that was cut off for over 2 minutes or refused by a firewall, and returns while another replica is down, cannot help its group.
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

- The tests of export integrity, hung reads, damaged files and placement were not run against e40c0ae. No test migrates without direct I/O, or reproduces the reported failure of a backup under strain.
- `Ports.findFreeRange` does not reserve its range, so two test suites on one machine can collide. `.ci/run` took 28 minutes on a busy machine, against an aim of 15.
- [The independent check](independent-check-0.4.md) ran on 254f3368, before the last fixes, among them the log's saved base position.
- No test bounds write p99 for link and disk together. The delivery of `--latency-budget` is tested only against fake shards.
- No run on 1,000 machines, on AArch64, under a real cgroup limit, or under systemd with the new unit.
- Backup and restore were not timed on `dense`.
- That a revocation ends with a membership change is argued, not model-checked. The `EIO` test checks only how the error is classified.
