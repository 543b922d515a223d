# Review of the changes from 0.4.0 to 0.5.0

An independent review, by a model that wrote none of the code, of 98269c03 to 5c395862. It read the changes to the product and to existing tests. Not read: `split.pml`, most new test files, and the placement
planner's arithmetic. The fixes below have had no second review.

## Faults found and fixed

| Fault | Before | After | Test |
|---|---|---|---|
| **An abandoned write undid an acknowledged one.** A client sends `SET k old` to a paused router, closes after 300 ms, sends `SET k new` on a second connection, and half-closes that. The router ordered the two by when it noticed the closes, which is the order of epoll's ready list. | On real processes, 10 of 10 got `OK` and then read `old`. | 0 of 10. A write is refused if any other caller has started one of its key since the abandonment. | `AbandonedWriteTest.abandonedWriteIsRefusedAfterTheNextOneOfAHalfClosed…` |
| **`damaged/` could be deleted although it held the last copies.** A leader is paused, the other two commit more and then both replace their stores, and the deposed leader offers its snapshot. | In a scripted run the offer counted as an intact copy. | No offer is requested until the recovery has enough answers. | `IntactCopiesTest.deposedLeader…` |
| **A flipped bit in a table file that RocksDB had just written cost the whole store.** Its check of the new file failed, and the error named no live file. | Once in `dense-damage`, seed 1, where the cause is inferred from the log. With a thread that damages each new file, 12 of 12 stores failed. | 0 of 12: the flush is repeated. | `RocksStateStoreTest.damagedOutput…`, which passes the error directly, because the race is not deterministic. |

Each test failed before its fix. `dense-damage`, seed 1, then passed once, which proves little, because its flips depend on timing.

## Changed tests

| Change | Verdict |
|---|---|
| A corrupt store no longer ends the process | **It weakened every fault run without touching one.** The black box and the benchmark detected such a store by the exit. They now read the nodes' logs, which found the third fault above. With `--cluster` they have no logs: search those for `StoreReplacement`. |
| `PacerTest.workGoesOnWhileLatencyRises…` delays reads instead of log syncs | **The write side had lost its test.** `DiskControllerTest.writesGoOnWhile…` has it now, with the same 15 MiB/s. |
| `RespConnectionTest.writeThatAnInteractiveClient…` became its opposite | Intended, since A34 asks for it. Its fake cannot show the order of writes. `AbandonedWriteTest` and the simulator's resending client do, but lacked the first fault above. |
| `corrupt_log` | As strict: it requires the message, no use of the old log, and recovery without help. |
| `damage_stored_files`; the simulator's `LivenessPhase` and `Quiescence` | Stricter: no operator, and fewer states are excused. |
| `IngestionTest` deleted; `tableDamagedBeforeItsIngestion…` | Stricter: seven inputs instead of one, and the store must go on. The deleted test was of an exception that no longer exists. |
| `SnapshotTest` deletes the source's checkpoints before a restart | As strict: it keeps the old case, and a new test has the resumption. |
| `StagedCopyTest.corruptFileAtAnySource…` and `FullDiskTest.donorNeedsNoDiskSpace…` hit every donor replica | As strict, since any of them exports. |
| `PeerWindowTest`, 15 to 17 ms | No fault test. The first 3 ms of scheduling delay deliberately no longer count. |
| `ClientInputTest` abandons a restore that its random input began; `ScrubTest` expects the new remedy | As strict. The seeds are the same. |
| `LargeClusterTest`; `ReplicaRepairTest` waits 200 ms for a plan | The same final assertions, for a plan that is now computed in the background. |
| `RandomClustersTest` ignores the fullness of a dead server | Acceptable: only the fake writes to it. The bound on moved bytes fell from 1.5 to 1.25. |
| `SnapshotTest.survivesCrashAtEveryMoment…` counts from the first reply that is no refusal | As strict: the sweep still begins where the transfer does. |
| `RandomFaultTest.findsLostEntryWithoutRecoveryRule` skips seeds that only stall | As strict about its purpose: one of the same 500 seeds must show the planted fault as a violation of safety. |
| Seeded runs | A new fault kind, and splits in every second seed, so old seed numbers name other runs. No limit changed. |

## The faults A17 to A34

Every test in [the table](faults-of-0.3.md) exists, and none is disabled. This review did not run them on e40c0ae again. Those of A17, A25, A26 (`EIO`), A27, A29, A31 and A34 (the script)
were never run there: their inputs were given to that version's processes instead. The manual no longer lists the limits that these faults caused. A narrower one remains:

- A script's write after `nc -N` gets an error if its router has not heard from the key's server since the shard's last move or election. A new connection asks 16 servers, so by reading this is common among 400.

## Tried on real processes, once each

| Input | Result |
|---|---|
| 0.4.0 writes 75 MiB and two backups, and shuts down during a rebalance. 0.5.0 starts, splits three times, adds an incremental backup, and prunes. It restores into another shape, which splits four times. | Both exports equal their sources. 0.4.0 still verifies the last backup. |
| One flipped byte in the manifest of all three servers | Each keeps `damaged/`, and reads get `UNAVAILABLE`. With two repaired and moved back, every row returns. The manual had no such procedure, and now has. |

## Not fixed

- `recover --trust-disks` printed "Recovered 12 replicas" for groups of three empty disks, which cannot resume.
- `status` calls a disk with `damaged/` empty, and does not name that directory.
- Two findings, an offer that never expired and a lagging replica's unverified source, were [fixed](store-replacement.md#two-gaps-that-the-review-found). By reading, that has two costs:
  - A voter behind the log acknowledges no write until its source has read the whole replica. Beside a dead third voter the shard is unavailable for that long.
  - Each renewal of an offer costs the peer a flush and a checkpoint, and is refused while it sends that group elsewhere. A server with hundreds of groups may never have all offers within 15 s, and is then only repaired elsewhere.
- By reading: a read that meets damage in a file which a compaction or deletion has just made obsolete still costs the whole store.
- By reading: the router's table for abandoned writes has 4,096 slots, so a long half-closed script beside other writers gets errors for keys that nobody else wrote.
