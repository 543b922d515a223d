# Planted bugs, new seeds and model searches of 0.7.0

**Problem.** Most of the safety logic that is new since 0.6.2 had met only its authors' tests, and no campaign had run since the last fixes.

A model that wrote none of that code made three checks. They found three bugs in the product, all in the recovery commands, and two in the simulator. 28 of 47 planted bugs survived the tests that they met.

## Planted bugs

**Method.** As in [the earlier rounds](planted-bugs.md): each bug changes one expression or statement, and its file is compiled into a directory ahead of the class path. All were chosen by reading the product at 271f1cb5,
the first 35 before any test was read. Those met all tests of their module, and if they survived, the tests elsewhere that concern their subject. The other 12 (C4, C5, K4, K5, T3, V3 to V5, M3, P3, L3, L4) met only the classes that concern their subject.
"Seeds" are seeds 1 to 60 of `SeedsTest`. The whole suite ran for no bug, so a test that is not named may also catch a survivor.

**Result.** The tests caught 19. Each of the other 28 now has a test that was seen to fail with the bug and to pass without it.

The ids stand for witness shards (W), histories (H), volume markers (V), row checksums and comparisons (K), commit witnesses (C), the log's single sync (F), transactions (T), transfers by files (R), runs of chunks (U),
incremental backups (I), verification and prune (P), merges (M), loads and jobs (L), topology deltas (D), read permits and the row cache (Q), roles (A) and version gates (G).

### Caught

| Id | Class | Bug | Caught by |
|---|---|---|---|
| W1 | `LeaderContext` | A witness shard's directive of another leadership counts | `WitnessShardsTest` |
| H2 | `NodeHistory` | A node adopts a history whose parent is not its own | `BootstrapTest` |
| K1 | `CachedRowReader` | A cached read skips the row's checksum | Seed 7, promise 7 |
| K2 | `ScrubVote` | A replica and its copy outvote an independent one | `ScrubVoteTest` |
| K3 | `CutConfirmer` | A copy of a replica confirms that replica's backup page | `BackupConfirmationTest` |
| C1 | `WitnessStore` | A commit witness answers a repeated request before its sync ends | `RandomFaultTest` |
| C4 | `WitnessReplicator` | A restarted witness counts for earlier entries | `CommitWitnessTest` |
| F1 | `NewestSegment` | The repair of the log overwrites the slot of the last complete commit | `PowerFailureTest` |
| R1 | `StoreFileExport` | A transfer by files omits the deletions above the base file | `StoreFilesTest` |
| R2 | `StoreFileExport` | A transfer by files takes an ingested file's rows as the oldest | `StoreFilesTest` |
| U2 | `MoveActions` | Only the first chunk of a run is checked against other moves | `KeptCopyActionsTest` |
| P2 | `Pruner` | A prune executes a plan whose kept backup is gone | `BackupVerifierTest` |
| M1 | `PartMerger` | A merge of incremental layers drops their deletes | `LayerMergeTest` |
| M2 | `Layers` | A merged layer keeps its chunk numbers from before a split | `LayerMergeTest` |
| L2 | `LoadActions` | A segment that is being merged can be dropped | `LoadActionsTest` |
| L3 | `LoadJobActions` | A reshard's copy outlives a load | `RestoreSeedsTest`, and now `RepositoryJobActionsTest` |
| D1 | `TopologyDeltas` | A topology delta applies to another leadership's topology of the same version | `RecentTopologiesTest` |
| Q2 | `RowCache` | A read from before a range deletion or ingestion fills the row cache | `RowCacheTest` |
| G1 | `CopyReceiver` | A recipient logs a copy from a later cluster version | `RollingUpgradeTest` |

### Survivors

| Id | Class | Bug | Survived | Test added |
|---|---|---|---|---|
| W2 | `WitnessProgress` | An abort that finds no job is answered without witnesses | Module, seeds | `WitnessShardsTest.abortWithoutARunningJobIsRetryableUntilAMajorityHasLoggedIt` |
| H1 | `Verification` | A reply to an earlier process or history verifies a node | Module, 5 scenario classes, seeds | `VerificationTest` |
| V1 | `VolumeActions` | A marker from a later window than the coordinators know is current | Module, 3 scenario classes, seeds | `VolumeActionsTest.onlyTheMarkerOfAWindowThatTheNodeHasNotClearedCanBeCurrent` |
| V2 | `VolumeActions` | A restore of volumes keeps the progress of copies | Module, 3 scenario classes, seeds | `VolumeActionsTest.restoreDropsKeptCopiesAndGivesTheCopiesOfAReshardNewIds` |
| V3 | `MarkerKeeper` | A verdict for an earlier process releases a parked node | `VolumeMarkerTest` | `VolumeMarkerTest.verdictForAnEarlierProcessReleasesNoRestoredNode` |
| V4 | `MarkerKeeper` | A replica that was being rebuilt counts as restored | `VolumeMarkerTest`, `VolumeRestoreTest` | `VolumeMarkerTest.replicaThatItsMarkerOmitsDoesNotCountTowardsTheRestoredMajority` |
| V5 | `MarkerKeeper` | A marker whose write failed is reported as stored | `VolumeMarkerTest` | `VolumeMarkerTest.nodeThatCannotWriteItsMarkerDoesNotCountAsMarked` |
| K4 | `LearnerComparison` | A learner replaces a voter beside a disputed range | `LearnerComparisonTest`, seeds | `LearnerPromotionTest` |
| K5 | `WriteActions` | The rows of a bulk load are not checked | `BulkLoadTest`, `ShardReplicaTest`, `WrongRowTest`, `ClientInputTest` | `BulkLoadTest.loadIsIntactOnlyIfEachRowMatchesItsOwnChecksum` |
| C2 | `WitnessQuorum` | During a membership change only one membership's witnesses are needed | Module, 2 scenario classes, seeds | `CommitWitnessTest.newWitnessAloneDoesNotCommitTheChangeOfWitnesses` |
| C3 | `WitnessAnswers` | One witness replaces a voter's answer to a recovery | Module, 2 scenario classes, seeds | `CommitWitnessTest.witnessThatMissedACommitDoesNotReplaceItsOnlyHolder` |
| C5 | `WitnessReplicator` | A leader never replaces a witness's position from an abandoned log | `CommitWitnessTest`, `LostNodesTest` | `CommitWitnessTest.leaderReplacesAWitnessedPositionBeyondItsLog` |
| F2 | `CommitSlot` | A slot from a recycled segment file is valid | Module | `PowerFailureTest.recycledFileWithoutNewPagesEndsTheLog` |
| T1 | `LateWriteGuard` | A watch survives a move or a failover | Module, `TransactionTest`, seeds | `TransactionTest.writeThroughAnotherLeaderFailsTheWatch` |
| T2 | `ShardReplica` | A read transaction misses an entry that is no batch of writes | Module, `TransactionTest`, seeds | `ShardReplicaTest.directiveChangesTheChangeCountOfEveryRow` |
| T3 | `TransactionRun` | A group whose later step does not match keeps its earlier writes | `TransactionsTest`, `TagCommandsTest`, seeds | `TransactionsTest.groupWhoseLastStepDoesNotMatchChangesNoRow` |
| U1 | `MoveActions` | Only the first chunk of a run is checked against reshards | Module, seeds | `KeptCopyActionsTest.runMayNotEndInTheRangeOfAReshard` |
| I1 | `MarkFiles` | A mark stays above the file numbers that a crash has freed | Module | `SkippedTablesTest.markAboveTheNumbersOfTheRestartedStoreHidesNoLaterFile` |
| I2 | `VersionMarks` | A version below an earlier one gets a mark | Module, `SkippedTablesTest`, seeds | `SkippedTablesTest.versionBelowAMarkedOneGetsNoMark` |
| P1 | `VerificationRecords` | The verification record of another part counts | Module | `BackupVerifierTest.recordOfAnotherPartInTheSameDirectoryCountsAsNone` |
| P3 | `BackupVerifier` | A verification records the parts that a full part hides | `BackupVerifierTest`, `LayerMergeTest` | `LayerMergeTest.verificationRecordsNoPartThatAFullPartHides` |
| M3 | `MergeSteps` | A merge does not check that its files exist | `LayerMergeTest`, `RepositoryFaultTest` | `LayerMergeTest.repeatedItemFailsIfAFileOfAFinishedPartIsMissing` |
| L1 | `LoadActions` | An import switches a segment across a backup's cut | Module, `RestoreSeedsTest`, `DamagedImportTest`, seeds | `LoadActionsTest.importThatSpansACutIsMerged` |
| L4 | `RepositoryJobActions` | A paused job applies a step | `RepositoryJobTest`, 3 classes of the module, seeds | `RepositoryJobActionsTest.pausedJobDoesNotCommit` |
| Q1 | `ReadPermits` | A closed replica's read permits stay valid | Module, `RouterThreadsTest`, seeds | `ShardReplicaTest.closedReplicaRevokesItsReadPermits` |
| A1 | `ClientAccess` | A writer may send operations with a restore token | Module, `UserRolesTest` | `ClientAccessTest` |
| A2 | `Principal` | A password keeps its former role | Module | `AuthenticatorTest.changeOfTheRoleClosesTheConnectionsOfAnUnchangedPassword` |
| G2 | `ShardState` | A directive lowers a shard's cluster version | Module, `RollingUpgradeTest` | `ShardReplicaTest.directiveDoesNotLowerTheClusterVersion` |

### What the survivors have in common

- **A model's race is no test of the code.** T1, L1, G2 and V4 each resemble a race that Spin finds (`watch-survives-failover`, `switch-across-cut`, `directive-lowers-version`, `rebuilding-volume-counts`), and no Java test that they met had that schedule.
- **A second defence hid the first.** The tests of `WATCH` moved the key to another server, whose clock already refuses the watch (T1). The server must lead again. A witness that never answers is replaced as silent (C5), so my first test of that passed with the bug.
- **`PowerFailureTest` treated a recycled file as zeros** (F2), so no start ever met the slots of a former segment.
- **60 seeds caught one of the 16 bugs that they met.** The new tests are scripts, for the reason in [the earlier rounds](planted-bugs.md#what-the-survivors-have-in-common).
- T2, K4, K5 and V1 are tested at their class's interface, and not by a wrong answer that a client sees.

F1 first seemed caught by `MovedTablesTest.manySmallCopiesEndInAboutAsManyFilesAsTheirBytesFill`, which uses no log. That test had timed out at a load average above 100.

### Gaps that were known

| Bug | Now |
|---|---|
| `snapshot` omits its check of the shard's entries | `RollbackDuringCommandTest.snapshotCommandFailsAfterARollbackDuringItsDownload` blocks the command's first write through `disk-faults.c`, and rolls the disks back meanwhile. With the bug the command exits 0. |
| Counters lack their `# TYPE` line | `HttpApiTest.everyNodeServesHealthAndMetrics` requires a type for every sample of every node. |
| A new leader never fetches a job's secrets | This was no gap: `RepositoryJobTest` already fails, because its operator does not repeat the command. Only the seeded workload hides the bug. |

## New seeds

The aim was 100,000 seeds of `simulate`. **27,000 ran,** and none failed. The machine was saturated, and gave 135 to 970 a minute. Every batch hit every probe.

| Commit | Seeds of `simulate` | Failures |
|---|---|---|
| afdabd30 | 50,000,001 to 50,004,000 | 0 |
| 16fe1518 | 50,004,001 to 50,010,000 | 0 |
| 27149764 | 50,010,001 to 50,012,000 | 0 |
| 51359e64 | 50,012,001 to 50,016,000 | 0 |
| 8d059ef5 | 55,000,001 to 55,005,000 | 0 |
| 40655577 | 55,005,001 to 55,008,000 | 0 |
| 253ca09c | 55,008,001 to 55,011,000 | 0 |

| Commit | Seeds of each scenario | Runs | Failures |
|---|---|---|---|
| 5dc4dde1 | 20 from 50,000,001, and 300 from 51,000,001 | 3,520 | 6 |
| 16fe1518 | 20 from 50,008,001 | 220 | 2 |
| 27149764 | 20 from 50,010,001 | 220 | 1 |
| c7c3d07e, with the fixes of the ranges and of `MembersAreHosted` | 1,000 from 52,000,001 | 11,000 | 6 |
| 51359e64 | 20 from 50,012,001, and 20 from 50,014,001 | 440 | 0 |
| 822ac5ad, with all fixes | 250 from 54,000,001, and for lost nodes and coordinator loss 400 from 53,000,001 | 3,550 | 0 |
| 8d059ef5 | 150 from 55,000,001, and 80 from 56,000,001 | 2,530 | 0 |

The 11 **scenarios** are the seeded runs that only the simulator's tests start: `CoordinatorLossRun`, the four procedures of `VolumeRestoreRun`, `LostNodesSeedsTest`, `PartialPartitionTest`, `RollingRestartTest`, `RollingUpgradeTest`, and the two of `NodeRemovalScenariosTest`.
Every failure was in those. A throwaway driver called them with other seeds; `CoordinatorLossTest` and `VolumeRestoreTest` also take a first seed as a property.

| Seeds | Failure | Cause | Outcome |
|---|---|---|---|
| Lost nodes: 50,010,001, 51,000,032, 51,000,078, 51,000,170 | Rows are missing outside the reported ranges | Product: [the ranges of a repaired shard were omitted](../bugs/ranges-after-repair.md) | Fixed |
| Lost nodes: 52,000,485 | The command times out | Product: [its orders prevented the election](../bugs/repeated-continuation.md) | Fixed |
| Coordinator loss: 52,000,365 | A rollback is logged after the command has found none | Product: [it did not wait for the heartbeats](../bugs/early-coordinator-recovery.md) | Fixed |
| Lost nodes: 51,000,058. Coordinator loss: 50,008,017, 50,008,018, 51,000,159, 51,000,172 | `MembersAreHosted` | Simulator: it compared a shard's members with the topology of rolled-back coordinators | The check skips a target above that topology's version, only in runs that allow a rollback |
| Marked volumes: 52,000,327, 52,000,389, 52,000,971 | A sole coordinator that restarts after the restore waits for a discarded one | Scenario: it kept the later cluster file, which the manual says to restore. The coordinator's message names `recover --trust-disks`. | The scenario restores the file of a sole coordinator |
| Coordinator loss: 52,000,268 | A server without replicas never joins | It missed a recovery that lasted 50 ms, and so was two histories behind. Such a server must be emptied, which is a known limit. | Unchanged; the seed still fails |

Each other seed passes at its commit with the changes of this table.

## Models

At 271f1cb5, `./shardfence model --deep` completed all 188 searches: 108 without a violation, in 203 million states, and 80 that must reach a goal. `RaceTest` got the named violation and a counterexample for each of the 220 races.
The largest search, `deep-membership`, has 23 million states and took 11 minutes.
`correction.pml` was added later. At 40655577 its 3 searches hold, its 7 races give their counterexamples, and its 5 goals are reached.

Most of the newer models have no `deep-` search, so these ran once with raised bounds, within 12 GiB. Only `replaced-replicas` came near 10 minutes, so the others could go further. Bounds that are constants of a model's source were not raised.

| Search | Raised to | States | Result |
|---|---|---|---|
| `watched-key` | 5 other writes, 4 failovers | 2,131,655 | Holds |
| `cached-reads` | 4 reads | 96,855 | Holds |
| `flipped-rows` | 3 flips, 3 rebuilds, 3 writes | 5,434,754 | Holds |
| `dropped-row` | 3 rebuilds, 4 writes | 62,561 | **Violates `NoWrongRowMoves`** |
| `replaced-replicas` | 5 transfers, 3 changes, 3 losses, 1 interruption | 43,125,237 | Holds |
| `recovered-coordinators` | 2 failovers | 5,025 | Holds |
| `lost-commit` | 3 rollbacks | 135,092 | Holds |
| `witnessed-rollback` | 5 decisions | 105,485 | Holds |
| `witnessed-recovery` | 2 campaigns | 1,389,213 | Holds |
| `all-volumes` | 1 crash | 3,230,927 | Holds |
| `repository-jobs` | 4 faults | 594,104 | Holds |
| `incremental-backups` | 4 writes | 69,674 | Holds |
| `torn-commits` | 5 commits, 4 faults | 4,304,515 | Holds |
| `import-job` | 4 writes, 4 cuts | 11,964 | Holds |
| `backup-cut` | 4 faults | 1,190,610 | Holds |

In that violation one replica loses a row, a second is rebuilt from it, and the third from the second, all before any comparison. No replica then has the row. This is the known limit that a voter which is rebuilt in place discards its rows before any comparison.
