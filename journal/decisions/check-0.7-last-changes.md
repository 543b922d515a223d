# Check of the last changes before 0.7.0

A model that had written none of them read the product changes from 271f1cb5 to d5032e52, ran the following on real processes, and reviewed the changed tests. It found no lost row, no deleted file that a backup needed, and no false exit 0.
The machine was overloaded, so no timing is reported. The runs used several builds of that range, and scripts that are not kept.

## Found

| Finding | State |
|---|---|
| While a store admitted one file of a copy at a time, each member selected the first that it had been asked for. Under `--server-rate` those can differ, so no file would be logged until a compaction ended. | Fixed in 9af61577. Found by reading. |
| The gate's pause of up to 30 s exceeds the 10 s after which a move without progress is aborted. A long compaction of level 0 can therefore abort moves. | Open, by reading. It costs only time. |
| A backup's notice says "the cut needed a pause of up to 738ms" also if that limit comes from an earlier backup, and the first attempt took 8 ms. | Open |

**A wrong guess.** This check also read the export of store files for the cause of the [outdated row after a rebuild](../bugs/stale-row-after-rebuild.md), and missed it, because it assumed that RocksDB never ends a file between two versions of a key.
It then read the fix for files with equal first or last keys, and found the order right.

## On real processes

Each cluster had three coordinators and three or four servers, without TLS, and a directory as its repository. After each run an export was compared with the expected rows, and all were equal. The keys of failed writes were left out.

| Change | Runs | Result |
|---|---|---|
| Formats | One cluster of 0.6.2 with a full, an incremental and an unfinished backup was killed, and started with the new build. Two prunes, a backup and a verification followed. | The old backups stayed readable, and the new one built on them. |
| A prune reads on all servers | 21 prunes of two chains with `--keep 1`. In 19 a file was flipped, truncated or deleted, and in 15 a server or the coordinators' leader was killed. | 16 exited 3 and deleted no backup. The other 5 left an intact one: the damage was in a deleted backup, in a `summary` or `group` file that an export does not need, or absent. |
| Completion of a committed backup | 3 backups whose manifest was replaced by their pending record, with a kill of the leader during the next backup | The intact one was completed. Those with a missing file, of their own or of the base, were not published. |
| A scheduled backup checks its base | 3 times a file of the full backup was deleted or truncated under a schedule with `--keep 2`, and a server was killed. | The newest backup had all rows two backups later. |
| The cut's pause | 28 backups under four chains of dependent writes: 16 with a kill or pauses of one node, and 12 with two servers paused for over 90% of the time | All exited 0, and each held a prefix of every chain. The pause rose to 738 ms, and later backups began with it. 20 RESP writes failed, all beside two paused servers. |
| Switch or merge of an import | 8 imports of 250,000 rows over 600 to 60,000 existing ones, with and without `--overwrite`, beside writes, each with a kill or pause of a server or the leader | The cluster and the next incremental backup had every row, and a scrub reported no difference. |
| The lease of an HTTP command | One import while the coordinators had no quorum for 95 s | The answer was 409, the node did not exit, and the job had loaded all 1.2 million rows. |
| Lists, drains and `snapshot` | 300 shards with 204,800 chunks: a restore with a kill of a server, 6 drains, 2 reshards, and 5 stops that were each accompanied by a kill of the leader and followed by a `snapshot` | The map did not change during a stop. Three stops aborted moves, two of them during drains. |
| A sole replica checks its ownership | 14 rounds that killed one or two servers of single replicas, every other one just after a reshard began | No shard gave up rows. |

## Changed tests

87 existing files under `src/test` and `verification` changed up to d5032e52. No fault test had a limit, a timeout or a seed changed or removed. These lost more than 10 lines or an assertion, or changed their conditions:

| File | Verdict |
|---|---|
| `ShardReplicaTest` | Stricter. An assertion on the fence's term became one that the doubt has ended, and the case has three split factors. |
| `LoadActionsTest` | Stricter. Each step comes from the real planner, and every assertion remains. |
| `LayerMergeTest` | As strict, on the new message of findings |
| `HttpApiTest`, `RecoverLostNodesTest`, `WriteHistoryTest` | Stricter |
| `SoleReplicaTest` | Stricter. An expected failure became an assertion. |
| `LostNodesScript`, `MemoryRepository`, `BackupLeaseTest`, `HandshakeMemoryTest` | As strict. `MemoryRepository` has one more invariant. |
| `MembershipInvariant` | Weaker, and justified. It skips a membership from a later topology than the coordinators have, and only in scenarios that roll them back. There it compared with the wrong topology. |
| `VolumeRestoreRun` | The scenario changed after a failure, and that is justified. A sole coordinator gets the earlier cluster file, which the manual already required. |
| `ContradictingShardsTest` | It has two replicas instead of one, because a sole replica now serves nothing in that state. Its assertions are unchanged. |
| `TableCopyTest`, `IngestionGateTest`, `RocksStateStoreTest` | Their cases of the gate, all from this range, follow its new rule and are as strict. `BlockPoolTest` was added and deleted with its code. |
| `verification/machines`, `verification/peers` | Measurement tools. The phase `stops` checks the ownership after every 50 stops instead of 20, and `aborts` replaces a phase that also had stops with that check. So these runs check the ownership less often. |

## Left out

- Only read: the pacer, the ingestion gate, TLS handshakes, the backpressure of cold routers, the correction of ownership after an old disk, and the fixes of `recover`.
- No run had S3, a replica that lacks a row during an import, more than 300 shards, or an HTTP command that ignores the end of its lease.
- The jobs were short, so some kills may have followed the step that they were meant to interrupt.
