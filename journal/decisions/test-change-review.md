# Review of changes to fault tests

**Problem.** A fault test that is itself wrong may be replaced only by one as strict, and the change needs an independent check.

**Method.** A model that wrote none of the changes read the history, up to commits 9f1fa3d and 6a8c735, of `workloads/`, `simulator/src`,
`fakes/src`, `raft/src/test`, `blackbox/` and `checker/`. Nothing was run, so every verdict is reasoning from the diffs.

**Result.** No change removes a check of a promise, raises a liveness timeout, or drops a seed. Five changes reduce coverage in part;
the last table says how each was restored.

## Simulator

| Commit | Change | Verdict |
|---|---|---|
| c9d34ac | A disk stall ends with its fault. | **A valid correction, slightly weaker (1).** Stalls outlasted `FaultInjector.stop`, so the liveness phase began without the quorum that the promise requires. A lone stall lasts as long as before, and the liveness phase's hung disk is still permanent. |
| f4ac6fe | Half of the aborts in `runAbortRound` start at the first granted vote. | **As strict on outcomes, weaker on timing (2).** The 64 jobs, their spacing, the seed and every assertion are unchanged, and all jobs now move chunks to the electing shard, not one in eight. But the old form failed on a real defect, a 25 ms election, which the new form would pass. The defect was fixed too (9260156), and `ElectionTest` checks the repeated pre-vote reply. |
| f34a949 | The fault phase lasts 2 to 15 s instead of 2 to 20 s, and ten times as long in 3% of the seeds. | **Mixed (3).** The mean rises from 7.8 to 8.2 s, but 97% of the seeds are shorter, and the long ones have a tenth of the event rate. So a seed has about 17% fewer random faults. The commit adds fault kinds and invariants, and names no failing seed. |
| f34a949 | The copy outage is a 13 s phase of its own, not a 15 s fault. | **Stricter.** It still exceeds the 10 s stall limit, and hit the stall probes in 6 and 17 of 1,000 seeds instead of 1 and 2 of 2,000 ([simulator.md](simulator.md)). |
| f34a949 | The final state check counts stored keys instead of asking `hasGarbage`. | **Stricter, with one gap (4).** It no longer trusts the product, and also requires replica changes to end. But it skips the rest of a node that hosts a shard whose change waits for a permanently failed node. |
| 747adbc | `ExactCopy` exempts copies whose batches a fault damaged. | **As strict.** The exemption came with the fault, and covers only those copy ids. |
| 747adbc | Up to 4 added nodes and one removed coordinator; 40 KB values. | **Stricter.** |
| eaaa375 | Calls still in flight are recorded as unanswered. | **A valid correction.** They may have taken effect. |
| 77b002a | A retry may get a recorded outcome after `invalid`. | **A valid correction.** An invalid command is not recorded. `invalid` after a recorded outcome still fails, and a test shows it. |
| 5d5a86c | The fake network reports data requests to a dead process as unsent. | **As strict.** It follows the real transport, and a wrong "not applied" fails the history check. |
| c9d34ac | `RegressionTest` has 4 servers instead of 3, for a new test. | **Assertions unchanged.** The older tests have a new schedule, and no record shows that they still fail without their fixes. |

## Raft tests

| Commit | Change | Verdict |
|---|---|---|
| 62713d0 | `recoveryDoesNotWaitForRemovedVoter` no longer waits 100 ms before the crash, and runs 6 seeds. | **Stricter.** |
| 3c10d70 | Two more formerly failing seeds. | **Stricter.** The other commits only add tests or follow the product's log. |

## Black-box check (all in 9f1fa3d)

| Change | Verdict |
|---|---|
| A stop and its start follow each kill and pause. | **Stricter.** They run beside the fault, so its duration is unchanged, and their failure fails the run. |
| Operators pause in proportion to the time that they held, not also the time that they waited. | **Stricter.** There are more stops during faults. `coverage` still fails a run in which they prevent all moves. |
| A removed node is skipped. | **As strict.** It is skipped only after the cluster stops listing it, which is when it used to leave the cluster file. |
| The 180 s liveness timeout also runs during faults, except for the planned quorum outage and `--cluster`. | **Stricter.** |
| `replace_disk` sends one stop and start while a replica lags, instead of three. | **Slightly weaker (5).** The lagging coordinator still misses acknowledged commands, which is what the scenario needs, but fewer. |

## Workloads of `bench`

| Commit | Change | Verdict |
|---|---|---|
| 8305173 | More chunks in `small` and `demo`; an abort that came too late is repeated on a younger job. | **As strict.** The late abort is still sent and checked. |
| dcfcdf1 | The imbalance is renewed before each long fault phase. | **Stricter.** Chunks now move during those faults. |
| 4e5fd37 | The warm-up runs at a third of the write rate, and `baseline` gains one. | **Fault phases unchanged.** Their figures describe warm JVMs; no workload offers the full rate to cold ones. |
| 6a8c735 | `peer` has 12 servers instead of 3, and times the balancer. | **Another workload,** for [comparability](peer-comparison.md). The fault phases keep their faults and counts of commands. |

## Restored

All five were applied as the table says, and the fault phase has its 20 s bound again.

| | To restore the coverage |
|---|---|
| 1 | When two stalls overlap on one disk, the end of the first ends both. Count a disk's active stalls. |
| 2 | No abort leaves between 8 ms after the fault and a later first grant, which is a pre-vote's, and nothing bounds that wait. Assert that the election ends within 16 ms, as the old form did. |
| 3 | Restore the 20 s bound, or run a fifth more seeds. |
| 4 | Skip only the changing shard's replica and the node's key count. |
| 5 | Call `stop_and_start` three times. |

## Changes after ebdf874

Another model that wrote none of them compared the tests, the simulator, the fakes, the checker, `blackbox/`, the benchmark driver and
`workloads/` with ebdf874, up to f587a65. Java files were compared token by token, which separates renames from other changes.

**Result.** No fault test has a looser limit, a shorter fault or fewer seeds. One unit test was loosened, and is restored.
One workload's figures are no longer comparable with its earlier ones.

| Change | Verdict |
|---|---|
| `CopyWindowTest.slowLinkKeepsShortQueue` allowed 50 ms, where it had required the minimum window (1b1f37f). | **Weaker, and it hid a regression:** the delay at 10 Mbit/s had risen from 28 to 45 ms. afd249c fixed the product and restored the bound. |
| The other `CopyWindowTest` cases assert rates and delays on a modelled path, not window sizes. | **A valid replacement.** The floor that one of them tested no longer exists. |
| `scaling.yaml` has a peak phase, about twice the commands, and `kill` and `pause` phases of 72 s instead of 48 s (fcb1817). | **Mixed.** The fault phases are stricter. But `none` and `step-down` run about three minutes later, on warmer JVMs, and `rebalance` and `none` are a fifth shorter. |
| In every fifth simulator seed, writes to the state store take time. | **Stricter.** It changes those seeds' schedules, and reaches the time limits of a turn. `RandomFaultTest` keeps all its runs and adds such runs. |
| The simulator records a SET as complete when a later SET of its client and key is. | **Stricter,** since it only shortens intervals. Without chains, seed 2 fails. |
| The simulator and `bench` share their conversions to the checker's types. | **As strict.** The checker has only renames, and the driver's load and timing are unchanged. |
| `FakeKeyspace` ignores a SET that a later one has overtaken. | **Follows the client's new contract.** `RespFuzzTest` still fails when the router reorders other commands (planted bugs S6 and S7). |
| `ExactlyOnceTest` expects one send window on the wire at the pending limit. | **As strict.** It now asserts the pending count too. |
| `HistoryPrinterTest` allows one page to be read ahead. | **Follows the product,** whose memory is still bounded. |
| `RocksStateStoreTest` corrupts a later block. | **As strict.** The assertions are the same, and a second test shares the file. |
| `DeterminismRulesTest` allows `MessageDigest`. | **A valid exception** for a pure function. The rest of `java.security` stays forbidden. |
| One `MATCH` expectation is reversed. | **A valid correction** to Redis's behavior ([assumptions.md](assumptions.md)). |
| The black-box check times each reply of a pipeline, treats a snapshot as one instant, and gains workloads and faults. | **Stricter.** The new pipelines' keys skip the check `linearizability`, but meet `order`, which also requires each client's order. |

## From release 0.2.0 to 0.3.0

**Method.** A model that wrote none of the changes read the diff of every modified or deleted test, of the simulator, the checker, the model's
properties and the black-box check. The verdicts are reasoning from the diffs. The fakes' own code was not read.

**Result.** No liveness timeout was raised and no seed was dropped. One check had become weaker, and was restored. The interval in which a disk counts as wrong is longer, and stays so.

| Change | Verdict |
|---|---|
| The black-box restore is interrupted when `shard list` shows bytes, since reads are now refused | **Weaker, restored.** The command line starts so slowly that one run had loaded 128 MB at the kill. It now polls over HTTP. |
| Receipts have no checksum: `MoveActionsTest`, the model's `hasMatchingReceipts` | **A deleted mechanism.** `CopiedRows` compares the rows themselves in the simulator. The product keeps checksums of batches and files, but no longer compares a copy with its donor at the commit. The leader of 0.2.0 logged no commit with unequal checksums, so old logs replay unchanged. |
| `FullSizeScenariosTest` accepts blockers on shards with two replicas among the cut servers | **A valid correction.** Those are cut off too, and the cut shard must still be named. Its final reshard and abort drop the copies that a stop now keeps; the check for leftover rows is unchanged. |
| `LivenessPhase` finishes kept copies before it requires quiescence | **As strict**, for the same reason. |
| `LivenessPhase` removes the operator's rate when it holds up a rebuild | **A valid correction.** The rate now covers rebuilds, and 250 KB at 2,000 bytes a second exceeds the unchanged 120 s. The phase already removed that rate later. `SnapshotTest` requires a rebuild to end under a rate. |
| `LivenessPhase` accepts replica work that a permanently failed node blocks | **As strict.** `balanced` now includes replicas, and no chunk work may remain. |
| `CounterexampleReplay` asks the deposed leader for the outcome instead of retrying | **As strict.** A retry now always passes through the log, and the race must still be found. |
| `RegressionTest` and `NetworkFaults` also drop relayed heartbeats | **Needed.** The relay would otherwise undo the fault. |
| `RandomFaultRun` and `WrongDisks` count a disk as wrong until it is rebuilt | **As strict on the promise**, which ends when the replica has caught up. The runs also gained paused applying, write stalls, requested rebuilds and lost files. |
| `WrongDisks` also waits until the replica has applied its recovered log | **A valid correction, but weaker.** The first disk still lacked a table file when the second was emptied. Yet in 0.2.0 having the log was enough, and `health` calls the replica usable in that interval. |
| One seed in 29 restores instead of running the ordinary workload; a start of the default hold is a plain start | **Slightly less of the old coverage.** `HoldActionsTest` covers `--all`. |
| `SnapshotTest`, `UncommittedSuffixTest`, `KnownRaftFaultsTest`, `StatusTruthTest` | **As strict or stricter** on the new protocol. Late messages may now abandon no transfer, where three were expected. |
| `SegmentedLogStoreTest` waits for the same segment count | **As strict on size.** Relocation is now asynchronous. |
| `StateStoreContractTest` runs `RandomStoreRun`; `BackgroundWorkTest` checks uncommitted writes | **The new contract**, in which any committed batch may be durable. |
| `RecoveryTest`, `BalancerTest`, `OpenApiTest`, `BackupRestoreTest`, `SystemdUnitTest`, `AdminRequestsTest`, `WebPageTest`, `DataDirectoryTest` | **As strict or stricter.** Fields, wording or routes changed. |
| `AdminRoutesTest` exempts `step_down` and `trust_disks` | **Valid.** They are new audit records, not requests. |
| Deleted: `CopyAdmissionTest`, `CopyWindowTest`, `GarbageCollectorTest`, `RowDigestCacheTest`, `DiskSpaceGuardTest`, the RocksDB log's cases, two cases of `MoveTest`, one of `ShardReplicaTest`, the exchange cases of the state store | **Deleted mechanisms.** `PacingTest`, `SpaceReclamationTest` and `ByteSampleTest` test their successors. |
| The black-box `full-disk` expects a node to stay up | **A changed promise**, rewritten by the model that did this review, so it has had no second review. |

## From release 0.3.0 to 0.4.0

**Method.** A model that wrote none of the changes read the diff from e40c0ae to 335b534 of every modified or deleted test, the fakes, the simulator, the checker and the
black-box check. Of the rewritten `tables.pml` it read the later half, with the properties, and the list of races. It wrote the restorations below, which have had no second review.

**Result.** No liveness timeout was raised and no seed was dropped. Both tests that 0.3.0 had weakened are restored. Six checks had become weaker, and were tightened.
Both the old and the new liveness check excuse [one real stall](#faults-that-the-review-found).

### The tests that 0.3.0 had weakened

| Change | Verdict |
|---|---|
| `WrongDisks` no longer waits until a recovered log is applied | **Stricter** than before c9705ff. The condition is the earlier one, and any number of nodes may now lose table files at once. |
| The black-box `full-disk` requires a blocked log | **Stricter** than before 457557a, since it also keeps the 20 s of a full disk. It repeats the setup until the log blocks, but no check. Read, not run. |
| `LivenessPhase` reads the topology | It matches no status text. Ending the permanent faults and then requiring balance is **stricter**. One condition was weaker: see the next table. |

### Weaker, and tightened

| Change | What was lost | Now |
|---|---|---|
| `LivenessPhase` counted every shard with a faulty member as blocked, even with no change running and a successor free | Beside a dead server almost any replica work was excused, such as a repair that never begins | A shard must have no usable successor, or a change with a faulty target must be running, as in 0.3.0. Seeds 1 to 3,000, 21,028, 62,887 and 80,950 pass. |
| `LivenessPhase` released every hold after 10 s if any rebuild was paused | A hold that wrongly paused the recovery of an existing member would pass | Only a paused new replica releases the holds. |
| `PacerTest` was deleted | The order of grants, the operator's limit, the minimum rate and the idle store's rate still exist | Four cases are back. Two expectations follow the token bucket: a removed limit acts within 50 ms, not 1 ms, and a cancelled grant keeps its charge. The cancelled grant therefore has 0 bytes, as it has in every caller that cancels one. |
| `TableTransfersTest` no longer expects a fetch to try another source after a corrupt file | The copy now retries, and only random seeds tested that | `StagedCopyTest` corrupts a file at each node of the chain, and requires a commit with every row and no snapshot. |
| `BackupRestoreTest` sends SIGTERM during the cut | No file exists yet, so "leaves no file" could not fail | `interruptedDownloadLeavesNoFile` interrupts once files exist. |
| The nightly script's leftover hold expired after 1 ms | The script never met that hold | The hold lasts through both runs. |

### Other changes

| Change | Verdict |
|---|---|
| `LivenessPhase` accepts moves queued behind a faulty target, and a removal job that they block | **As strict.** 0.3.0 accepted both, when a removal was no job. Both must now end once the faults do. |
| The backlog of a capped link departs when the faults end | **A valid correction, with slightly less coverage.** The fault outlasted its end by minutes, so the liveness phase lacked its precondition. Very late messages now arrive only in the fault phase. |
| `Quiescence` subtracts delete records | **As strict** on rows. Only the records of retained versions are subtracted, and the product says which those are. |
| Three more fault kinds, backups in a third of the seeds, shutdown tokens, a short grace period for absent members | **Stricter,** although each older fault is drawn a little less often. |
| `FullDiskTest.jobFreesADonor…` shrinks the disks by 64 KiB after filling them | **A valid correction, and stricter.** Writes stop about 23 KB below the reserve, and a later log compaction can free 58 KB, after which a write rightly succeeds. Without the line the precondition fails in seeds 3 and 11 of 12, so it depended on the schedule. |
| `FullDiskTest`: a donor without space for its table file | **A deleted mechanism.** Exports are in memory, and the move must now commit. |
| `FullDiskTest.replicaLeavesASmallDisk…`, `RegressionTest`, `HealingTest`, `TopologyDriverTest` and `CapacityTest` release the hold, or force a removal | **As strict on a changed promise.** A hold now pauses optional moves. Repairs are still tested under the hold. No record shows that the `RegressionTest` case still fails without its fix. |
| `ScrubTest`: three different replicas need two emptied disks | **A valid correction.** The old case required a replica and its own copy to outvote the third. |
| `ScrubTest`: damage on every replica | **Stricter.** All three must be reported, with the remedy. |
| `FakeStateStore`: a blocking read of a damaged block throws, and no longer crashes the process | **Follows the real store,** for which `RocksStateStoreTest` shows the same. |
| `TableCopyTest`, `TableTransfersTest`, `RandomTransferTest`, `DiskTableFilesTest`, `FakeTableFiles` and `tables.pml` lose labels, retention, shared fetches, skipping and the urgent rate | **Deleted mechanisms.** The remaining bounds and seeds are unchanged. A file lost while it arrives now fails at its verification. |
| Deleted: `PacingTest` and its queueing model | **A deleted mechanism.** `DiskControllerTest` and the window cases bound each queue. No test now bounds users' p99 for link and disk together; only benchmarks measure it. |
| `StateStoreContractTest` | **As strict** for RocksDB, whose file is still checked after two ingestions. The table prefix is shorter. |
| `flushThatFindsNoSpace…` deletes only symbolic links | **A valid correction.** It could delete a real table file. |
| `BatchLoaderTest` | **The new contract.** `RetryingSender` retries, and what still fails ends the load. |
| `TableLaneTest`, `RandomFaultTest`, `RecoveryTest`, `RandomClustersTest`, `WebPageTest` | **Stricter.** The extra 10 s in `RandomFaultRun` apply only to its added runs. |
| `ClockStepTest` waits 200 ms for a restarted coordinator's heartbeat | **A valid correction, and stricter.** The case is new, and now also checks the offsets' values. |
| The black-box check gains repository backups, a final comparison of replicas and three scenarios; the demo gains a cut | **Stricter.** Faults choose among running nodes, since a server may now stay dead. |
| `regressions.yaml` has shorter phases | The workload is new and compares builds. Its `kill` phase has the same 15 stops in 9 s instead of 15 s. |
| `MoveSchedulingTest` allows a slow pair 2 moves, not 1 | The case is new, and failed as first committed. 0.3.0 put 11 there. |
| `ApplyingTest`, `ForecastTest`, `ReplicaPlacementTest`, `DamagedFileTest`, `MigrationTest`, `DataDirectoryTest`, `SegmentedLogStoreTest`, `FakeDiskTest` | **As strict.** Names, formats or defaults changed. |

### Faults that the review found

1. **A server with a hung disk stalls removals and repairs.** It still sends heartbeats, so placement chooses it and never counts it as lost. In the simulator, with 6 servers and 24 shards,
   one disk hung, and 30 s later another server was removed. After 300 s five changes still ran: two to the hung server, and three of shards that preferred it as leader.
   Its own replicas were not rebuilt. The liveness phase excuses every change with a faulty target, and should stop doing so when this is fixed.
2. **The simulator never damages a table file between its verification and its ingestion without a crash.** The first form of the new `StagedCopyTest` case did so by accident, and the fake store ended
   that node; the move committed on the other two. The case now damages a file as it begins to arrive. The real store fails too, and
   reopens with its rows (`RocksStateStoreTest.tableDamagedBeforeItsIngestion…`).

### Tests of the faults of 0.3.0

"Seen" means that the review ran the test on e40c0ae, at most without the assertions on new fields, and saw it fail. The others use interfaces that it lacks.

| Fault | Test | On e40c0ae |
|---|---|---|
| A flipped bit in an export | `ExportIntegrityTest` | Not run |
| The scrub destroys the correct replica | `ScrubTest.replicaAndItsCopyDoNotOutvote…` | Seen, with a 5 s wait for the rebuild |
| A large `DEL` | `LargeDeleteTest` | Seen |
| A silent fallback from epoll | `ProcessEnvironmentTest.serverWithoutEpoll…` | Seen |
| Unavailable with two of three servers | `StagedCopyTest.shardServesAgain…` | Seen |
| Dead copies fill a disk | `StagedCopyTest.memberWithoutSpace…` | Seen |
| Retained files slow each tick | `StagedCopyTest.noFileIsKeptForADeadMember` | Seen |
| Locales | `ProcessEnvironmentTest.serverRunsInALocale…` | Seen |
| A migration marks before it checks | `MigrationTest.aFailedTrialOfTheStores…` | Not run. **Its obstacle is the new check's own directory,** not a file system without direct I/O. |
| The descriptor limit | `ProcessEnvironmentTest.idleConnections…` | Blocked waiting for a refusal; ended after 5 minutes |
| `EIO` ends a node | `RocksStateStoreTest.onlyAFailedReadOfABlock…` | Not run. **It classifies a recorded text;** no test injects `EIO`. |
| A leader's reads stall | `StatusTruthTest.leaderWhoseReadsHang…` | Not run |
| Waiting for a file counts as lagging | `StagedCopyTest.slowMemberSlowsTheCopy…` | Seen |
| Three damaged replicas | `DamagedFileTest.salvageSavesTheUnion…` | Not run |
| Many snapshots starve `status` | `SnapshotStreamTest.concurrentStreamsShare…` | Seen |
| A restore gives up under load | `RetryingSenderTest` | Not run. **No test overloads a whole restore.** |
| A clock step hides a hold's age | `ClockStepTest`, two cases | Seen |
| Writes dropped after a half-close | `RespHalfCloseTest`, TLS and an incomplete command | Seen. The reported plain `nc -N` script still gets errors, [by choice](abandoned-writes.md). |

## From release 0.5.0 to 0.6.0

**Method.** Models that wrote none of the changes read the diff of every modified or deleted test, model and checker. The verdicts are reasoning from the diffs.

**Result.** No liveness timeout was raised. Three checks had become weaker and were restored: a leader that contradicts a committed entry, the probes of `RandomFaultTest`, and the peak of open table files. These changes of workload or bound remain.

| Change | Verdict |
|---|---|
| Seeds 501 to 1,000 of each thousand draw two more kinds of fault, and every eighth seed gets a [quorum rollback](quorum-rollback-fault.md) | **Another workload for those seeds.** No check is relaxed, but they no longer replay their old faults. |
| `SimulatedNode.isRecovered` also waits for the release of kept stores | Stricter for liveness, but it delays a second wrong disk. |
| `SnapshotTest` runs 10 ms after a group's removal | **Slightly weaker** than "at once". |
| Four tests of torn log tails delete the sync marker | **A valid correction.** They imitate a crash by damaging a log that was synced. |
| `MovedTablesTest` replaces the case of [misc-2](../bugs/misc-2.md) | **Weaker.** It bounds the open table files, and no longer requires fewer descriptors 30 s after a drain. The old case still fails. |
| Each case of `verification/regressions` was deleted with its fix | Unit and simulator tests replace most, so CI no longer runs those triggers on real processes. |
| `SystemdUnitTest` also starts a server | **Follows the product,** whose only coordinator now waits for witnesses. The assertions are the same. |
| `BackupOperationLogTest` expects a removed node's 409 after 90 s | **Follows the fix,** and adds two checks. |
| `StatusTruthTest` refuses a follower's restart, and `RespHalfCloseTest` requires the replies over TLS 1.3 | **Stricter.** Both had expected a bug. |

## The last fixes of 0.6.0

**Method.** A model reviewing the tests, which wrote none of the changes, read the diff of every test, fake, model and regression case from 32debd36 to 10614025. It ran the tests that it restored. The other verdicts are reasoning from the diffs.

**Result.** No safety check or liveness timeout was relaxed. [One fix](../bugs/consensus-8.md#the-remainder) gives up availability, and four checks follow it.

| Change | Verdict |
|---|---|
| `KeptStoresTest.uncommittedEntriesOfKeptStores…` expects a wait for `recover --trust-disks` | **Follows the fix.** The disks equal those of a lost write. New cases require that no operator is needed if one crashed peer has the last entry, or if the peers are current. |
| `GroupResumes` excepts that wait | **Follows the fix.** The exception needs an unproved peer, and `kept-log-is-floor` still violates the property. The two safety properties are stricter. |
| The simulator's operator moves `damaged/` away | **Weaker, and restored.** It acted on the product's own report, so it also ended a wrong wait. It now also requires an unrecovered peer. With a planted bug that ignores current peers, seed 581 passed before and fails now. No seed runs the documented remedy. |
| `StoreReplacementTest.damagedLogIsKept…` kills the damaged server first | **Follows the fix,** with the same assertions. A new case runs the wait and its remedy on real processes, which nothing did after the cases `consensus-8` and `damage-2` were deleted. |
| `LostFounderTest.shardSurvives…` starts the wiped peer 5 s after the founder | **Another timing than the one that failed, and restored.** Both pass. |
| Ten cases of `ReadAheadTest` gave way to `CloseDetectorTest` | **A replaced mechanism; weaker, and restored.** The RESP unit tests passed without the abandonment when reading stops, and without that after a late reply. Each now has a case that fails without it. |
| `AbandonedWriteTest` no longer counts the attempts on the wire | **Follows the fix,** which resends a refused write. The next write must still survive. |
| `RollbackDetectorTest.lostPlacementOfDataDirectory5…` edits a heartbeat, and no longer restores disks | **Follows the fix; slightly weaker.** Only `MarkRollbackTest` still checks that a lost version with the same placement is no rollback, and only on the predicate. |
| `ShardRulesTest`, `ShardHistoryTest`, `StalledServerTest`, `StagedCopyTest`, `FullDiskTest`, the torn tails of `SegmentedLogStoreTest` | **Stricter.** The first three had expected a bug. |
| `SyncOrderTest`, `CopySenderTest`, `RowVersionsTest`, the fakes, the other models | **As strict.** They follow new fields and files. |
| The cases `clone-1`, `nights-4` and `nights-5` were deleted | `BackupAfterRollbackTest` runs the last two on real processes. `DuplicateNodeTest` has real sockets, but no node process. |

**One damaged log alone** still needs no operator, beside running peers or after a clean shutdown of all nodes (`CoordinatorShutdownTest.clusterResumesWithOneLog…`). A power cut that damages one log can need one, and so can, by reading, coordinators that stopped without tokens.

The new cases for a file's owner in `DurableFilesTest` and `CatalogTest` can fail only when run as root.

`QueryLoadTest.stopAndStatusOvertakePagesThatWereRequestedEarlier` failed when an unrelated flush shifted the random network delays: a page was confirmed and built before the status had arrived. Its links now have one fixed delay,
and its assertions are unchanged. A second model ran both over 50 seeds: the old test failed 44 times, the new one never, and with a single queue both always failed.

## Every file that lost lines from 0.5.0 to 0.6.0

**Method.** A model that wrote none of the changes read the diff of all 74 tests, fixtures, checkers, simulator files, models and test scripts that lost lines between 3498a5c2 and 7d9cffe6,
without relying on the reviews above. It also read the additions to the other existing files of the simulator, the fakes, the model's bounds and the black-box check. The restorations have had no second review.

**Result.** No timeout was raised. Seven checks had become weaker, and are restored. All pass, so none hid a bug. The two gaps of the previous section are closed.

| Change | Verdict |
|---|---|
| A leader that contradicts a committed entry failed a Raft test or a seed only once the follower began its rebuild | **Weaker, and restored.** 0.5.0 threw at the first such append, and a leader that commits nothing causes no rebuild. Any reply that reports a divergence now fails, unless the test has rolled disks back. |
| `ShardInvariants` exempts every copy that an entry has failed | **Weaker, and restored.** It trusted the product's reason. Some replica must now have had a gap. A planted bug that fails whole copies passed seeds 1 to 40, and now fails seed 1. |
| `BackupWorkload` takes a full backup if a shard denies its base | **Weaker, and restored.** No seed loses an entry, so that is now a violation. A planted bug that denies a quarter of the bases passed seeds 1 to 40, and now fails seed 3. |
| `LostFounderTest` replaces `OperatorRecoveryTest` | **Weaker, and restored.** No case removed the founder and then trusted the disks. |
| `SnapshotTest` waits 10 ms after a group's removal | **Weaker, and restored.** The group and its rows must be gone at once. Only the removal's marker awaits the log's sync. |
| `BackupRestoreTest` looks for leftover files only after `close` | **Slightly weaker, and restored.** |
| `AdminRoutesTest` exempts every command that ends in `_backup_operation` | **Slightly weaker, and restored.** It names the two records. |
| Every eighth seed and seeds 501 to 1,000 have other faults | **Another workload, which stays,** because it only adds kinds of fault. Seeds 1 to 64 and 501 to 1,000 passed once with the additions disabled. |
| `StoreReplacementTest.damagedLogIsKept…` has another kill order, and waits for a leader | **Follows a weaker product, and cannot be restored.** The old order [can need an operator](../bugs/consensus-8.md#the-remainder). `truncatedLogBesideKilledPeers…` has that order, and requires every row after the remedy. |
| `DirectiveSenderTest` compares sequences, not action counts | **As strict.** It fails without the check of the term. |
| `rollback.pml` drops the races `volatile-rollback` and `deposed-leader-lists` | **Stricter,** by reading. Both concerned the replaced counts, and `RollbackIsFenced` has lost its two exceptions. |
| `tables.pml` checks the rows at the commit, not at the confirmation | **As strict.** Each of the five short bounds runs with one entry for both, as before, and also with three. |
| `TableCopyTest`, `RecoveryTest`, `JobActionsTest`, `CommandActionsTest`, `RegressionTest`, `RespHalfCloseTest` and `SyncOrderTest` expect other results | **They follow fixes,** and assert the new results as exactly. The checker no longer excuses another outcome after `invalid`. |
| `RollbackDetectorTest` had no lost version of data directory 5 with the same placement | **Closed.** The new case restores disks, and fails if every such version counts as a rollback. |
| [clone-1](../bugs/clone-1.md) had no test on real processes | **Closed** by `DuplicateProcessTest`, which took 13 s on a loaded machine, and fails if `ProcessArbiter` accepts every process. Its router's timeout is 60 s, so it does not bound a stall, but it also requires the copy to exit. |

## Since 0.6.0

**Method.** A model that wrote none of the changes read the diff of all 16 tests, fixtures, simulator files and models that lost lines between 7d9cffe6 and 495055c4, and the later edits of those added in that range.
It also read the restorations of the previous section, all of which only add conditions. Its own restorations have had no second review.

**Result.** No seed was dropped. Two checks of the log had become weaker, and are restored. One deleted test fails if it is restored.

| Change | Verdict |
|---|---|
| `truncationBeyondALaggingSyncMarker…` is deleted | **Follows a weaker product.** No marker lags now, but one of 0.6.0 can, and its file size is ignored. So the first start after an upgrade misses a truncation that followed a power failure, and takes it for an old disk. The restored test failed, and is not kept. The changelog has an upgrade step for it. |
| Four tests of flipped bits first remove the marker's page copy | **Weaker, and restored.** They tested only a marker that no start leaves. A planted bug that ignores later batches beside a page copy now fails one new case, and none of the earlier log tests that were run. |
| The two tests of the rewrite at a start empty the marker | **Weaker, and restored.** A failed sync leaves a valid one. A planted bug that then rewrites only the last page likewise fails only the new case. |
| The test of [torn-1](../bugs/torn-1.md) no longer sets the marker back | **A valid correction,** if the marker is synced before the callback. That test now ends its recording when the callback is submitted. |
| `MetricsTest.deadServerLeavesNoSpareReplica` waits 5 s for `node_alive` | **A valid correction.** It had failed once on a busy machine, because it required the coordinator to notice before any shard leader, which nothing promises. The coordinator ignores the close of a server whose heartbeats are relayed, and the last one expires after 2 s. A first version waited 2 minutes. |
| `QueuedScanTest` inserts until the job commits, not 600 times | **Stricter.** That is 800 inserts, and it now asserts at least 600. |
| `DivergenceTest.lateReplicaLosesAfterManyRestarts…` loses its last assertion | **Stricter.** `GroupHistory` now checks that at every answer, and the late replica must be rebuilt. |
| `branches.pml` has another vote rule, and resets `ownBranch` | **As strict,** by reading. The rule applies only in a new bound, and in the others that field is 0 before the restore. |
| `joiners.pml` excepts a reused id from `DiscardedLogIsNotFollowed` | **As strict** on its earlier states. The exception covers only added ones, which are [manual-1](../bugs/manual-1.md). |
| `CloseDetectorTest` allows a stream six round trips instead of three, and drops `streamAfterALagLosesOnlyItsFirstWrite` | **Weaker, and stays so.** Both were added after 0.6.0, for a gain that [undid writes](../bugs/proof-2.md). No case of 0.6.0 changed. |

**Promises.** None of the numbered ones changed. The known issues gain rows, of which proof-1 has a delay that 0.5.0 lacked. A write that awaits its proof may now delay others of its key by 1.2 s.

**Load.** The new tests on real processes passed once on two cores of a busy machine. The 5 s of `MetricsTest` are the shortest real timeout among them.

## The last commits of 0.6.1

**Method.** A model that wrote none of the changes read the diff of every test, checker and model that lost lines in b471bf77 or between 495055c4 and 258b42cb. It ran `QueuedScanTest` in both forms,
`test_order.py` and the four races of `joiners.pml`. The other verdicts are by reading. Its own restoration has had no second review.

**Result.** No timeout was raised, and no seed changed. One test had lost a workload and a deadline, which are restored.

| Change | Verdict |
|---|---|
| `QueuedScanTest` returned to its form of 0.6.0 when the fix of [credit-1](../bugs/credit-1.md) was undone | **Weaker, and restored.** It had lost the case of copies that catch up, and the 300 s within which the job must commit beside the inserts. Both cases of 495055c4 fail on 0.6.1, so both now expect that failure. They require the commit, and that every failed insert is `UNAVAILABLE` and names the rate. |
| `order.py` applies an unknown `SET` once, also if a `DEL` removes it | **Stricter.** Leaving a `SET` that was read to its `GET` rejects no valid history, because values are unique. |
| `test_order.py` | **Stricter.** The same 1,000 histories must now all agree with the exhaustive search. |
| `LivenessPhase` accepts `UNKNOWN` for a final write only after an eviction | **Stricter.** It matches the text of `DataOperations.FORGOTTEN_CAUSE`, so another wording would fail seeds, and hide nothing. |
| `joiners.pml` has seven members instead of one, and suspends after the heartbeats of a majority | **As strict.** The four properties are unchanged, and each race still violates its own. The guard follows `RollbackDetector.hasRestoredMajority`. No race removes it. |
| `SyncOrderTest` ends its recording at the callback, and requires the exact count of rewritten bytes | **Stricter.** A sync after the callback no longer counts. |
| `SegmentedLogStoreTest` | **Stricter.** It only gains cases. |
| `DuplicateProcessTest` pauses a node with `pauseNode` | **As strict.** It sends the same signal, and also waits until the process has stopped. |

## From 0.6.1 to 0.6.2

**Method.** The same model read the diff of every other test that lost lines between 258b42cb and 61628cd4. It ran none of them.

**Result.** None is weaker.

| Change | Verdict |
|---|---|
| `LaterNodeTest.laterCoordinatorTakesOver…` is replaced | **Follows [the fix](../bugs/suspend-1.md).** Its faults now run under either leader, and every restored coordinator must keep a later stop. The expected failure moves to a coordinator that no leader has heard. |
| `SegmentedLogStoreTest` no longer expects upgrade-3 | **Stricter.** It requires the report of the truncation. |
| `BackupAfterRollbackTest`, `UpgradeTest` and its fixture's script | **As strict.** They share their setup with a new case, and the earlier fixture is unchanged. |

## The last commits of 0.6.2

**Method.** A model that wrote none of the changes read the diff from 258b42cb to be71d1d8 of all 15 test, checker, model and fixture files that lost lines, and the new tests.
It ran `QueuedScanTest`, the two new cases of `RocksStateStoreTest`, `test_job_timeout.py` and the safety search and races of `restore.pml`. It started no cluster.

**Result.** Nothing had to be restored. One new test could fail on a loaded machine, and is corrected.

| Change | Verdict |
|---|---|
| `replica_reads.py`, `session.py` and `operators.py` [exclude one hold](black-box-0.6.md#the-replacement) from a job's 180 s | **A valid correction.** No chunk may move in that interval, the recorder measures it, and each of its steps keeps its own timeout. `check_aborts` still requires an abort to show at once. The cost: a job that is stuck for under 180 s outside those holds, and that a later restart frees, now passes. The old limit could not tell it from a correct one. |
| `QueuedScanTest` (1a0c2b32) | **Stricter** than in 0.6.1: the same seed, rates and rows, and also the commit within 300 s and a second workload. Unlike b471bf77, it does not require 600 inserts before the commit. Require that again once credit-1 is fixed, because only its expected failure shows that the inserts meet the job. |
| `restore.pml` gains a recreation, and ends only an unfinished restore | **Stricter.** The guard is that of `RestoreActions.endRestore`. Without the recreation the search has 105,725 states, as before, and the four earlier races still violate their properties. With it there are 851,393, and no violation. `unversioned-begin` now takes 5.1 instead of 1.4 million states, and 1 GB. |
| `LaterNodeTest`, `SegmentedLogStoreTest`, `UpgradeTest`, `create_format_5_moves_fixture.py` | **As the previous section says.** |
| `BackupAfterRollbackTest`, `SnapshotStreamTest`, `RocksStateStoreTest`, `SmallStores` | **As strict.** They share helpers with new cases. The earlier cases keep their assertions, timeouts and reclamation interval. |
| `DataDirectoryTest`, `MigrationTest` | **Follow format 7.** Format 8 is refused, and format 6 joins those that need migration. |

**Corrected.** In `EmptiedShardTest` the old server keeps the former creation id, and answers a topology query that the coordinator has not answered within about 50 ms. `export` or `salvage` then
[exits 75](../bugs/outlive-1.md) instead of 3. The test now repeats only that failure, up to four times, and requires that it leaves no output file. Exit 0 still fails at once.
This was found by reading. The correction was compiled, not run, and has had no second review.

**Load.** The shortest real timeouts of the new tests are 3 s for each coordinator query of one `salvage` in `SalvageRecoveryTest`, and 5 s in `EmptiedShardTest` and for the audit log in `ReplacedClusterTest`. They are unchanged.

`EmptiedShardTest` lost its retries again with [their cause](../bugs/closing-1.md). Another model found that and the change of `HistoryCheckTest` as strict or stricter.

`DamagedFileTest.blockThatReturnsEioCostsOneReplicaARebuild` failed once at a load of 150 on 32 cores. The node's log showed no read error, so no read had met the bad block. That another replica led during the one pass of reads is inferred, not observed.
The test now repeats the pass, and checks every row each time, until the error is logged. A model that did not write the change found it as strict, except that it no longer requires the first pass to meet the block. If that wait ever times out, the guess is wrong.
