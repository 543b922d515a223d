# The final check of 0.7.0 on real processes

A recorder kept every request and reply of Java, RESP and HTTP clients under faults, and a checker compared the record with the promises. Both were written apart from the product and are not in the repository.
The checker reported each of 20 errors that were planted in a record. The clusters had 3 coordinators and 5 servers on one overloaded machine, so no latency here is a measurement of speed.

## What was found

| Finding | Fix |
|---|---|
| [A rebuilt replica had an outdated row](../bugs/stale-row-after-rebuild.md) until its comparison | d5032e52 |
| [`snapshot` denied an acknowledged stop after a failover](../bugs/snapshot-after-failover.md) | 02d721b7 |
| The alert `ShardfenceStopDrainStuck` could fire in the same window | 51359e64 |
| `recover --coordinators` waits for a replaced coordinator that is still in the cluster file | 51359e64: its message and the manual say to delete it |
| With every replica and witness on an old disk beside current coordinators, `health` passes while moves hang and some keys fail | 51359e64: the manual has the remedy. `health` is unchanged. |
| A backup's default pause could exceed the time that a RESP request waits | The default is now at most 1.5 s |

All runs were made before d5032e52, except [the rebuilds after it](#rebuilds-after-the-fix). The hour was not repeated.

## The promises

Faults: kills, pauses, full, partial and one-way partitions, lossy and slow links, clock jumps, power failures that discard unsynced writes, and restarts on old or empty disks.

| Promise | Check | Short run, 5dc4dde1 | One hour, 271f1cb5 |
|---|---|---|---|
| Reads and writes are linearizable, and no acknowledged write is lost | The history of each key, and a last read of all | 139,635 operations | 3.07 million |
| `WATCH` and `MULTI` are atomic | The history of the transactions | 3,293 committed | 120,451 |
| No chunk changes its owner under an acknowledged stop | The map and the shards' own claims during each hold | 54 stops | 400 |
| A reshard whose abort returned OK never commits | Each reply against the job's outcome and later maps | 67 aborts | 119 |
| A backup is one consistent cut | Its rows against the history | 10 backups, 4 restores | 12 exported, of 108 scheduled |
| The cluster heals by itself | Health, balance and a scrub after the last fault | Passed | **Failed**, see below |
| | Faults | About 183, with 25 power failures and 4 old or empty disks | 400, with 61 and 27 |
| | Coordinator terms | 187 | 1,238 |

No client got a wrong answer, and no stop or abort was false. The checker was relaxed in two places where it contradicted the manual of 0.7.0: a hold may show as unacknowledged just after a failover, and `balanced` ignores jobs on the repository.

## An hour on nearly full disks

Each server had an ext4 file system of 1.5 GiB, whose median use was 82 to 84%, and at most 94%. 39 reshards committed and 217 were rejected, so only 339 chunks moved.
Of the scheduled backups, one failed after three lost cuts. The last backup's age had a median of 23 s and a maximum of 112 s.

| By intervals of 10 minutes | First | Last |
|---|---|---|
| Resident memory of a server that was never killed (limits: heap 768 MiB, store 256 MiB) | 712 MiB | 821 MiB |
| Its descriptors | 996 | 825 |
| Its files | 908 | 683 |
| Resident memory of a coordinator | 228 MiB | 264 MiB |
| Its disk | 3 MiB | 9 MiB |
| The repository | 2.0 GiB | 3.1 GiB |

That server's threads (98 to 104) and its disk beyond the rows (112 to 134 MiB) had no trend, nor had the latency of writes (median 7 to 18 ms, p99 92 to 281 ms).
Resident memory rose by 15% within its limits, with 65 MiB of heap in use, so one hour does not show that it is flat.
The repository kept about 12 job markers of 36 bytes, and the files of interrupted uploads stay while their layer is needed (1.87 GiB for 1.5).

**The checker failed this run**, and a second of 18 minutes on c21e7785 (827,386 operations, no wrong answer):

- Each had one outvoted replica: the first finding above.
- Neither ended as balanced. One server was over 90% full and shed no chunk; in the first run all others were at 84% or more. So the last restore and scrub were skipped. [See below](#why-the-full-servers-shed-nothing).
- In the first, a server repaired damage that the recorder had caused by not syncing its copy of an old disk. One more report was an error of the checker.
- In the second, a `start` had no answer for over 30 s, while the recorder took 113 s to bring back two of the three coordinators.

## Rebuilds after the fix

Three clusters ran side by side on 8d059ef5 for about 14 minutes, with one fault at a time, only on servers. They had the same clients, a bulk writer, small reshards and a backup every 30 s. Rows had 16,000 bytes.

| Cluster | Replica size, MB | Empty or old disks | Rebuilds | Outvoted replicas | Checker |
|---|---|---|---|---|---|
| 5 shards, stops | 81 to 96 | 40 | 120 | 0 | Passed, with the last restore and scrub |
| 5 shards, stops, kills, a new coordinator term every 3 s | 114 to 136 | 27 | 81 | 0 | Passed, with the last restore and scrub |
| 10 shards, kills, disks of 1.25 GiB that ended 69 to 86% full | 81 to 104 | 18 | 108 | 0 | **Failed**: not balanced 60 s after the last fault |

None of 3.6 million operations got a wrong answer. The rebuilds did use store files: in each cluster, rebuilt servers held table files with another store's database identity.
A replica travels as rows if it has at most 64 MiB and at most 1/256 of the disk. So a fourth cluster with replicas of 51 MB on a large disk was ended after a minute, and is not counted.

**No outvoted replica in 309 rebuilds is weak evidence.** At the rate of 2 in 180, three would be expected. But 931 rebuilds without the fix had none either, and these workloads did not run without it. `StoreFilesTest` remains the proof of the fix.

**The failed run** was given 60 s to heal, where the recorder's default is 180 s, and was not repeated. Every replica was healthy, but no chunk move committed in that minute under load, and six were in flight at its end.
Nine committed within 3 s after the load ended. Earlier, `status` had often named the latency budget of 5 ms as the limit, and the three clusters shared 12 cores of an overloaded machine. That is the likely cause, but it was not shown. The run's last restore and scrub were skipped.

## Why the full servers shed nothing

A server over 90% gives a chunk only to a shard that has no replica on it, and whose replicas all stay at or below 85% with that chunk. Among five servers, that needs three of the other four to have room.
With all of them at 84% or more, a recipient is unlikely, so keeping the chunks is the documented behavior. This is inferred from `ChunkRepair` and a test: the two runs' disk reports were not kept.

`pending_chunk_work` did name the server, but `idle_reason` was null. Since d37377b8 it says that the server is over 90% full and that no shard on other servers can take its chunks and stay at most 85% full.
`CapacityTest.fullServerWithoutARecipientIsTheIdleReasonUntilOneHasRoom` fails without that. It also shows that the server sheds as soon as the others have room. The limits are unchanged.

## Upgrades

Each of the six releases was killed with moves in flight, and again under a hold with TLS, with three more kills during the first start. All 12 upgrades passed, following the manual.
Every row was compared, also after 58 restores of their backups and snapshot files (2.2 million rows). Holds, the outcomes of stops and aborts, and the throttle were kept.
0.4.0, 0.5.0, 0.6.0 and 0.6.2 also passed when killed during a backup with a node's removal, and during a restore.

## The new promises and the manual

| Subject | Check | Result |
|---|---|---|
| Restores with TLS and faults of S3 | 17 restores, 6 of them encrypted, and backups, merges and prunes, against an HTTPS mock: errors, resets, lost replies, stalls, late writes, flipped bits, short bodies, ignored ranges and an outage of 75 s, with kills, an abort and an empty disk | Each was right, or failed fenced and was right once resumed. With 15% of 403s, the command exits 75. |
| Comparison of replicas | 8 planted differences: a missing, outdated or surplus row and a range tombstone, in an upper and in the last level | All were found exactly. A first attempt missed two, probably because the log's replay undid them; it passed after a flush. `scrub start` reads with the iterator, so this does not prove the block scan. |
| Block scans | The comparisons of over 1,100 rebuilds, and reading | No false difference was seen. Both reports of a difference followed a rebuild from store files. |
| Read permits with a doubt of ownership | Reading, and a new case of `ShardReplicaTest` that fails without the product's check | No bug |
| The manual's procedures | 115 runs of 18 procedures with about 149 faults, each followed by a comparison of reads, a scan and an incremental backup | The two findings on recovery above |
| `import` | 3 large files with every JSON spelling, duplicates and UTF-16 escapes, and 6 invalid lines | Exact, and rejected |
| The project's own black-box runs | `disks`, `snapshot-window`, `dense-short`, `membership`, `dead-voter` on c21e7785 | Passed |
| Holds, cuts, prunes, schedules, the cluster's clock, the row cache | Reading | Nothing |

## Left out

Users and roles, rolling upgrades, power failures or S3 during an upgrade, transactions of the Java client, the HTTP routes for backups, real S3, and more than one machine.

## After the last fix

The short check ran again on 5dd09803, which has the release's Java code: two clusters under 260 s of faults each, then a read of every key, a backup, restores and a scrub. Both records passed every check.
