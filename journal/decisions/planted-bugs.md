# Planted bugs

**Problem.** The named races show that the checks catch the bugs that were foreseen. They say nothing of others.

**Method.** A model that wrote none of the code planted 64 bugs, one at a time, each a change of one expression or a few
statements. The changed file was compiled into a directory ahead of the class path. Each bug then met its module's tests, and
simulator seeds 1 to 100 (`SeedsTest` runs seeds 1 to 60 and 40 fresh ones). Each run ended at its first failure. The
simulator's scripted scenarios, trace validation and the tests on real processes were not run, so "missed" is about those two only.

**Result.** Module tests caught 27, and the simulator 8 more. **29 survived both.** One is equivalent. Each of the other 28 now has a
scripted test, which was seen to fail with the bug and to pass without it. The reading found no bug in the product.

The ids stand for commit (C), drain and stop (D), abort and cleanup (A), deduplication (U), copy and cutover (P), Raft (R) and the
log store (L), which the simulator does not contain. C8, D7, D8, A6, A7, U12 and P7 to P10 were a second round, after the first round's tests.

| Id | Bug | Module tests | Simulator | Test added |
|---|---|---|---|---|
| C1 | Commit ignores the term of the recipient's receipt | `MoveActionsTest` | missed |  |
| C2 | Commit does not compare freeze positions | `MoveActionsTest` | missed |  |
| C3 | A reshard's commit may list a move twice | missed | missed | `JobActionsTest.reshardCommitThatListsAMoveTwiceIsRefused` |
| C4 | `CommitJob` ignores holds and pauses, which matters for a job without moves | missed | missed | `JobActionsTest.jobWithoutMovesDoesNotCommitUnderAHold` |
| C5 | The checkpoint omits the last move id | `ClusterStateTest` | seed 3, `ReplicasAgree` |  |
| C6 | One move of a reshard can commit alone | `JobActionsTest` | missed |  |
| C7 | A receipt of an aborted move counts for the next move of its copy | missed | missed | `CutoverTest.receiptsOfAnAbortedMoveDoNotCommitTheNextMoveOfItsCopy` |
| C8 | The leader keeps the recipient's receipt when the move id changes | missed | seed 38, `NoLostWrite` |  |
| D1 | A drain ends with one move still awaited | `HoldActionsTest` | seed 29, `SnapshotsAreComplete` |  |
| D2 | The checkpoint holds only a drain's first awaited move | `ClusterStateTest` | seed 11, `ReplicasAgree` |  |
| D3 | A start leaves the released stop's drain running | `HoldActionsTest` | seed 3, `NoCommitAfterStop` |  |
| D4 | A delayed start releases holds that it never observed | `HoldActionsTest` | missed |  |
| D5 | `wait_cleanup` accepts the previous list's acknowledgement | missed | missed | `RequestRouterTest.waitCleanupIgnoresReportsOfThePreviousList` |
| D6 | A released stop is safe to snapshot while any other hold stands | missed | seed 1, promise 3 | `HoldActionsTest.releasedStopIsNotSafeToSnapshotUnderAnotherHold` |
| D7 | An acknowledgement from an earlier term counts | `CutoverTest` | not run |  |
| D8 | `wait_cleanup` does not send changed lists first | `RequestRouterTest` (the test added for D5) | not run |  |
| A1 | A repeated abort does not drain | `JobActionsTest` | missed |  |
| A2 | A drain job does not abort moves into its shard | `JobActionsTest` | missed |  |
| A3 | A new move id keeps the freeze and the prepare | `MoveTest` | missed |  |
| A4 | Discarding a range keeps its last chunk's digest | `MoveTest` | seed 3, `ExactCopy` |  |
| A5 | A pause does not abort the job's moves | `JobActionsTest` | missed |  |
| A6 | The checkpoint omits pending garbage | missed | seed 3, `Liveness` |  |
| A7 | A former leader remembers its last proposed directive | missed | missed | `ShardReplicaTest.directiveThatWasLostWithATermIsProposedAgain` |
| U1 | NOT_LEADER clears a write's ambiguity | missed | seed 8, promise 7 | `ExactlyOnceTest.refusalByAFollowerKeepsTheRetryAmbiguous` |
| U2 | A retry sends the newest map version as its first | `ExactlyOnceTest` | missed |  |
| U3 | The refusal of an earlier attempt counts for the current one | `ExactlyOnceTest` | missed |  |
| U4 | The client accepts another session's result | `ExactlyOnceTest` | missed |  |
| U5 | A shard's UNKNOWN becomes "not applied" | `ExactlyOnceTest` | missed |  |
| U6 | An import overwrites the eviction bound | missed | missed | `DeduplicationTest.importOfALowerEvictionBoundKeepsTheHigherOne` |
| U7 | The checkpoint omits sequence floors | missed | seed 56, `ReplicasAgree` | `DeduplicationTest.sequenceFloorSurvivesARestart` |
| U8 | NO_MATCH results are not recorded | missed | missed | `DeduplicationTest.retryOfAnUnmatchedWriteStaysUnmatched` |
| U9 | A late attempt lowers the sequence floor | `DeduplicationTest` | seed 56, promise 6 |  |
| U10 | An eviction overwrites the eviction bound | missed | missed | `DeduplicationTest.evictionOfAnOlderRecordKeepsTheEvictionBound` |
| U11 | A proposed write gets NOT_LEADER when leadership is lost | missed | seed 25, promise 7 | `ShardReplicaTest.proposedWriteIsAmbiguousAfterALossOfLeadership` |
| U12 | The checkpoint omits the shard's map version | missed | seed 1, `ReplicasAgree` |  |
| P1 | The checkpoint omits the prepare, with its write records | missed | missed | `DeduplicationTest.recordsSurviveARestartOfThePreparedRecipient` |
| P2 | Every scan batch skips the changes before it | `MoveTest` | seed 8, `ExactCopy` |  |
| P3 | A donor replica behind the recipient keeps sending | missed | missed | `CopySenderTest.donorBehindTheRecipientSendsNoBatch` |
| P4 | A prepared recipient redirects instead of queueing | missed | missed | `MoveTest.preparedRecipientQueuesOperationsInsteadOfRedirecting` |
| P5 | A read confirmed after the freeze is served | missed | missed | equivalent, see below |
| P6 | Prepare does not require a complete scan | `MoveTest` | missed |  |
| P7 | A snapshot opens without a read quorum | missed | seed 14, promise 6 | `ShardReplicaTest.snapshotThatNoQuorumConfirmsIsRefused` |
| P8 | A key scan runs into a frozen chunk | missed | missed | `ShardReplicaTest.scanEndsBeforeAFrozenChunk` |
| P9 | A refused prepare is not sent again | missed | missed | `CopySenderTest.refusedPrepareIsSentAgain` |
| P10 | A read whose confirmation failed is served | missed | missed | `ShardReplicaTest.readThatNoQuorumConfirmsIsRefused` |
| R1 | A sync that began before a truncation covers the replacement | missed | missed | `UncommittedSuffixTest.syncThatBeganBeforeATruncationDoesNotCoverTheReplacement` |
| R2 | A follower commits entries that it has not matched | missed | missed | `UncommittedSuffixTest.commitIndexOfANewLeaderDoesNotCommitUnmatchedEntries` |
| R3 | A new leader reads at its old commit index | `RandomFaultTest` | seed 39, promise 3 |  |
| R4 | The leader counts its own unsynced entries | `ElectionTest` | seed 61, `ReplicasAgree` |  |
| R5 | Recovery accepts answers to an earlier incarnation | missed | missed | `RecoveryTest.answersToAnEarlierIncarnationDoNotEndARecovery` |
| R6 | A snapshot of a prefix discards later entries | missed | missed | `UncommittedSuffixTest.snapshotOfAPrefixDoesNotDiscardLaterEntries` |
| R7 | A restart joins a log that contradicts the checkpoint | missed | missed | `UncommittedSuffixTest.restoreDiscardsALogThatContradictsTheCheckpoint` |
| R8 | A truncation keeps the truncated membership | missed | missed | `UncommittedSuffixTest.truncationRestoresThePreviousMembership` |
| R9 | Compaction uses the applied index at a checkpoint's end | missed | missed | `SnapshotTest.logKeepsTheEntriesThatWereAppliedDuringACheckpoint` |
| R10 | A vote of an earlier incarnation counts | missed | missed | `RecoveryTest.voteOfAnEarlierIncarnationDoesNotElect` |
| R11 | Recovery ends before its floor is durable | missed | missed | `RecoveryTest.recoveryEndsOnlyWhenTheFloorIsDurable` |
| R12 | A restart ignores the checkpoint's term | `RecoveryTest` | missed |  |
| L1 | Recovery keeps the bytes after a torn record | missed | not run | `SegmentedLogStoreTest.recordAfterATornOneDoesNotReappearWhenNewRecordsEndAtIt` |
| L2 | A torn first batch of a commit is reported as corruption | missed | not run | `SegmentedLogStoreTest.tornFirstBatchOfACommitWithTwoBatchesIsNotCorruption` |
| L3 | Groups are not declared again after a restart | missed | not run | `SegmentedLogStoreTest.idleGroupSurvivesTheLossOfTheNewestSegmentsDeclarations` |
| L4 | No fsync before the next segment is created | missed | not run | `SyncOrderTest.segmentIsSyncedBeforeTheNextIsCreatedAndBeforeTheCallback` |
| L5 | No fsync at all | missed | not run | `SyncOrderTest.segmentIsSyncedBeforeTheNextIsCreatedAndBeforeTheCallback` |
| L6 | Callbacks run before the write | `SegmentedLogStoreTest` | not run |  |
| L7 | A torn older segment is accepted | `SegmentedLogStoreTest` | not run |  |

P5 is equivalent (by reasoning). The read was admitted before the leader applied the freeze, so the freeze lies within the read's
interval, and the frozen value was current at that moment.

## What the survivors have in common

- **Nothing noticed a missing fsync** (L4, L5). A test that reopens the store reads the page cache. `SyncOrderTest` now reads the
  order of writes and syncs from the JDK's flight recorder, so the product needs no hook for it.
- **The shard's leader code had no tests of its own**, only its state machine had. P10 is a stale read by a deposed leader, and the
  first seed that shows it is 230. `ShardReplicaTest` and `CopySenderTest` now script that code over a fake `Replica`.
- **100 seeds are a smoke test.** They caught 17 of the 55 bugs that they met. Of the 12 Raft bugs they caught 2, and the Raft module's own
  tests, with 150 random seeds, caught 3. By reasoning, most survivors need two or three faults within one round trip or sync, or are
  masked by a second defence: the checksum covers P3, and recovery from peers covers R9. I chose scripts over new fault aiming,
  because a script fails on every run, while any change of the logic reshuffles the seeds.
- **Random tearing rarely aligns records** (L1). The test of torn commits names this very bug and missed it, since old records
  reappear only if new ones end exactly where they begin.

## Third round: the write queue, digest cache, SET chains and bulk load

Another model that wrote none of the code planted 51 more bugs by the same method, 44 of them in code added since ebdf874. A bug
that its module's tests missed then met the default simulation, seeds 1 to 200, if the simulator contains that code. Control runs
without a bug exposed one error of the harness, which had made three bugs look caught.

**Result.** Module tests caught 34, and the simulator 5 more. **12 survived both.** Each of the 16 that the module tests missed now fails one.

The new ids stand for the write queue (Q), digests (H), SET chains and send windows (S), bulk load (B), and garbage and scans (G).
B4 to B6 met the backup and restore tests on real processes.

| Id | Bug | Module tests | Simulator | Test added |
|---|---|---|---|---|
| Q1 | A checkpoint does not drain the write queue | `RocksStateStoreTest` | not run |  |
| Q2 | A snapshot does not drain the write queue | missed | not run | `StateStoreContractTest.snapshotHoldsTheWriteThatDirectlyPrecedesIt` |
| Q3 | A range deletion overtakes queued writes | `StateStoreContractTest` | not run |  |
| Q4 | A written batch removes a later write of its key from the index | `StateStoreContractTest` | not run |  |
| Q5 | A scan misses a queued write of its start key | `StateStoreContractTest` | not run |  |
| Q6 | Writes leave the index before the database has them | `StateStoreContractTest` | not run |  |
| Q7 | A drain does not wait for the batch in progress | `RocksStateStoreTest` | not run |  |
| Q8 | `finishExchanges` runs no listener | `StateStoreContractTest` | not run |  |
| Q9 | A drain writes one batch only | `StateStoreContractTest` | not run |  |
| Q10 | A failed batch leaves the queue, so the next checkpoint omits it | `RocksStateStoreTest` | not run |  |
| Q11 | A superseded exchange reports no previous value | `StateStoreContractTest` | not run |  |
| Q12 | Listener tasks bypass `finishExchanges` | `StateStoreContractTest` | not run |  |
| Q13 | On one core an exchange reports no previous value | `RocksStateStoreTest` | not run |  |
| Q14 | On one core a write does not mark the store dirty | `RocksStateStoreTest` | not run |  |
| H1 | Shards and snapshots share one cache namespace | `MoveTest` | not run |  |
| H2 | A conditional SET keeps the cached digest | `RowDigestCacheTest` | not run |  |
| H3 | A freeze checksum omits pending changes | `MoveTest` | not run |  |
| H4 | The checkpoint's byte count omits pending changes | `MoveTest` | not run |  |
| H5 | A chunk with pending changes can count as empty | `RowDigestCacheTest` | not run |  |
| H6 | The first finished exchange ends all of a chunk's pending changes | missed | missed | `MoveTest.chunkMayHaveRowsUntilItsLastPendingChangeEnds` |
| H7 | A commit subtracts a byte count that omits pending changes | missed | missed | `MoveTest.commitOnAFollowerIncludesAnOverwriteWhoseOldValueIsUnread` |
| S1 | A chain ends at its lowest applied SET | `DeduplicationTest` | not run |  |
| S2 | Any finished SET removes its chain's end | `DeduplicationTest` | not run |  |
| S3 | A SET with a successor is not ambiguous | `ExactlyOnceTest` | not run |  |
| S4 | A chain ends with its first finished SET | `ExactlyOnceTest` | not run |  |
| S5 | A SET overtakes its queued predecessor | `SendWindowsTest` | not run |  |
| S6 | The router starts a SET beside a running read or delete | `RespFuzzTest` | not run |  |
| S7 | The router forgets a key while its SETs run | `RespFuzzTest` | not run |  |
| S8 | Conditional writes and deletes join a chain | `ExactlyOnceTest` | not run |  |
| S9 | A shed SET hides the queued predecessor | missed | missed | `SendWindowsTest.shedSetDoesNotLetTheNextOneOvertakeAQueuedSetOfItsKey` |
| S10 | A retry keeps its window slot | `SendWindowsTest` | not run |  |
| S11 | The client sends no chain start | not run | seed 2, promise 4 |  |
| S12 | A delayed read never resumes | `RespConnectionTest` | not run |  |
| B1 | A load writes to a chunk that is being copied | `BulkLoadTest` | not run |  |
| B2 | A load overwrites a row at its last key | `BulkLoadTest` | not run |  |
| B3 | A load checks an extent's first chunk under the previous storage id | missed | missed | `BulkLoadTest.existingRowUnderAnotherStorageIdPreventsTheLoad` |
| B4 | A restore drops a batch that was shed or ended unknown | missed | not run | `BatchLoaderTest` |
| B5 | A restore does not await its last batches | missed | not run | `BatchLoaderTest` |
| B6 | A restore drops a row that exceeds a batch | `BatchedRestoreTest` | not run |  |
| G1 | The checkpoint omits large garbage ranges | missed | seed 59, `Liveness` | `MoveTest.garbageOfAnySizeIsDeletedAfterARestart` |
| G2 | A closed replica's garbage stays queued | missed | missed | `ShardReplicaTest.closedReplicaDeletesNoMoreGarbage` |
| G3 | A scan ends at a batch with exactly the extent limit | missed | seed 1, `ExactCopy` | `MoveTest.scanContinuesAtTheStartOfTheNextRangeAfterTheExtentLimit` |
| G4 | A scan resumes at the next extent's last chunk | missed | seed 6, `ExactCopy` | `MoveTest.scanContinuesAtTheStartOfTheNextRangeAfterTheExtentLimit` |
| C9 | Commit does not compare checksums | `MoveActionsTest` | not run |  |
| C10 | A reshard's commit accepts another job's move | missed | missed | `JobActionsTest.reshardCommitThatListsAnotherMoveInPlaceOfItsOwnIsRefused` |
| C11 | A rolled-back coordinator commits open moves | missed | missed | `JobActionsTest.noOpenMoveOrJobCommitsAfterARollback` |
| D9 | A closed move ends only the first drain that awaits it | `JobActionsTest` | not run |  |
| A8 | An abort keeps the copies that never started | missed | seed 1, `Liveness` | `JobActionsTest.abortRemovesCopiesThatNeverStarted` |
| R13 | An outdated membership target is applied | missed | missed | `MembershipTest.leaderIgnoresATargetThatIsOlderThanItsLog` |
| R14 | A membership change ends without its confirming entry | `MembershipTest` | not run |  |
| L8 | Recovery rewrites only the last batch of a commit | missed | not run | `SyncOrderTest.recoveryRewritesEveryBatchOfTheLastCommit` |

- **A check can hide the bug that it should find** (Q2). The contract test scanned the store before each snapshot, which drained the queue.
- **Restore had no test of a shed or ambiguous batch** (B4, B5), so it could have lost rows and reported success.
- **The simulator sends no `LOAD`,** and by reasoning rarely misses the digest cache or fills a send window. With a cache that always
  misses, and with a window of one operation, seeds 1 to 200 passed at 4489eef. Those two variants are not part of the default run.

## An unexplained report: "not safe to snapshot, but no start had released it"

`new SeededRun(200, RuleSet.PRODUCTION, 30)` once failed promise 1 and later passed, so the fault might only have moved to another
seed. It reproduces at 8305173, and not at d2199c1 or 90d6303.

| Simulated time | Event |
|---|---|
| 5,915 ms | A client sends `start-164`. That call never returns. |
| 7,844 ms | The coordinator applies `stop-196`, then `start-164`, which releases it. The stop's reply rightly says "not safe". |
| 9,800 ms | Another client retries `start-164`, and learns that it released `stop-196`. |

The simulator recorded a call only when it returned, so the checker saw the start begin at 9,800 ms. **The fault was in the
simulator's recorder**, and `wait_cleanup` played no part. eaaa375 records calls that never returned. With only that part of it
applied to 8305173, the seed has the same trace hash and passes, so it was fixed and not perturbed. That fix had no test; now
`RegressionTest.startWhoseFirstCallNeverReturnsStillEndsTheStopInTheHistory` is one.

## The model after the speed work

At 8eb31f2, Spin accepts the traces of 100 seeds and rejects the altered ones, and all counterexample replays pass. The changes
since the baseline needed no change of the Promela sources (by reading):

| Change | Why the model still holds |
|---|---|
| Election order, repeated answers to pre-votes | The model has no timers or pre-votes. |
| Copy window and pacing, the followers' warm-up of a term | They change when actions happen. The warm-up sends and proposes nothing. |
| Checkpoints prepared over several turns | The last turn still saves every group that has changed. |
| The rollback guard, versioned membership changes | They only refuse more. `docs/internals/model.md` lists them as left out. |

By reasoning, no seed spreads a checkpoint over several turns, because simulated time stands still within a turn.
