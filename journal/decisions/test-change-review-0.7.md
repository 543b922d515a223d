# Review of the changed tests of 0.7.0

A model that wrote none of these changes reviewed them by reading the diffs from 0.6.2 (934aa36c) to 41409f3b, and ran nothing.

Three tests became weaker, each in one respect. The others are as strict, or follow a change of the design.

| Test | Verdict | Reason |
|---|---|---|
| `guarantees/volume_restore.py` | **Weaker** | One read asserted too much, because an election can fail any read. But the case now accepts every kind of error for 180 s, so it no longer checks that `restore --volumes` exits 0 only once every shard serves. The first wrong value still fails it. That an election caused the one failure is a hypothesis. |
| `ReplacedClusterTest` | **Weaker** for `snapshot` | `export` is checked across four replacements instead of two, with the reason, and `import` is new. A replacement before a command's first reply is accepted by design. No test fails if `SnapshotCommand` omits its `EntryCheck`, because `RollbackDuringCommandTest` passes its own. |
| `guarantees/lost_coordinators.py` | Stricter checks, **lighter load** | It checks each reply and an upper bound, and reads time out after 60 s instead of 180 s. But a batch has about 25 writes every 50 ms, instead of 500 every 20 ms. |
| `StoreReplacementTest`, level 0 | As strict | The restart empties the block cache, so that a read meets the damage. The log line about a shared file still proves the precondition. One expected message follows the new wording. |
| `StoreReplacementTest`, large blocks | Stricter | The old case is unchanged. The new one damages the next block of 16 KiB; the loss of the block with the synced offset is a recorded limit. |
| `AdminRoutesTest` | As strict | It sets only a required enum that was drawn as absent, and draws no further random number. `HttpBackupTest` asserts the 400 for an absent `mode`. |
| `guarantees/sector_4.py` | Stricter | The expected failure is a guarantee, and at least one start must run out of space. The last process must still serve the row without an operator's restart. |
| `QueuedScanTest` | Stricter | The expected failure is a direct assertion of no failed write, which makes the check of the failures' reasons redundant. |
| `FullDiskTest` | Stricter | The same bound is a direct assertion, and the rebuild must end once there is space. |
| `LivenessPhase.restartSurvivor` | As strict | The old code could crash a removed node, which can never recover. It now draws from the current members, with the same timeouts and checks. The exemption for four voters is unchanged, but is evaluated again. |
| `coordinator_recovery.pml` | As strict | Each of the two moves has all the former behaviours and checks, and the races and goals remain. The minimum state count was not lowered. The moves share only the fences, directives and inventories, so the second adds little coverage. |
| `CounterexampleReplayTest` | As strict | Only the setup in `CounterexampleReplay` changed, because a bootstrap needs every node. Its report filter is removed before the replay. Each race must still violate a safety property with no skipped step. |
| `CloseDetectorTest`, three deleted tests | Follows the design | They were newer than 0.6.2, and tested two proofs that were withdrawn because they undid writes. Two new tests require that those proofs are refused. Both expected failures of marker-2 keep their parameters. |
| `ContradictingShardsTest` | As strict | It has the export and salvage assertions of `EmptiedShardTest`. Old volumes now produce the contradiction, because a second bootstrap is refused. |
| `CoordinatorRecoveryTest.shardsThatContradictEachOtherAreRefused` | Follows the design | It moved to `InheritedReceiptTest` with the fix switched off, and keeps its assertions of the refusal and of availability. The abort is now OK, because three other shards are a majority of the witnesses. With the fix on, the same scenario must complete the move. |
| `CoordinatorLossRun` | Stricter | It also aborts moves after a lost commit, and some seed must reach that. Its seeds now draw other schedules. |
| `ShardInvariants`, `trace.pml`, `ShardTranslator` | Follows the design | A shard may defer listed copies only while it awaits the confirmation of an abort. Every listed commit must still be applied. `inherited_receipts.pml`, and not the trace, checks when a shard may keep a receipt. |
| `ShardReplicaTest` | Stricter | The salvaged row must also have its checksum, and a test of a watch is new. |
| `TableWriterTest` | As strict | New signatures, with the same damage and assertions. |
| `PinnedRowsTest` | As strict | The assertions are the same. It opens the `RowSnapshot` directly, as `PagedSnapshot` does. |
| `WrongPositions` (deleted) | As strict | `WrongRows.flipPositionBit` flips the same bit of the same row, for the same callers. |
| `VolumeRestoreRun` | Stricter | The old procedure remains as `UNANNOUNCED`, with its wait and its required probes. Three procedures are new. |

The independent checks of 0.7.0 had already judged these, which were not reviewed again: `BackupAfterRollbackTest`, `BackupSetTest`, `DuplicateNodeTest`, `FirstStartTest`, `FollowerExportsTest`, `HistoryCheckTest`,
`HoldActionsTest`, `LaterNodeTest`, `LostCoordinatorsTest`, `LostTopologyTest`, `ResentWriteTest`, `RespCommandsTest`, `ScrubTest`, `StaleClusterFileExportTest`, `VolumeSnapshotTest` and `wire_1.py`.

## What was restored

- `volume_restore.py` repeats only an `UNAVAILABLE` read, and at most five times. The command's wait for the shards still has no deterministic test.
- `lost_coordinators.py` has its former load again.
- The `snapshot` process still has no test across a rollback. Nothing blocks its download deterministically, and the proposed test had to win a race against 100 MB.
