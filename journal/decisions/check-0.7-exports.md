# The check of 0.7.0's table encoder, parallel exports, runs of chunks and checkpoints

A model that wrote none of this code read it, ran it, and reviewed the changes of its tests. The machine was overloaded throughout, so no time was measured.

## Found

| Finding | State |
|---|---|
| [A snapshot of a store that had only ingested rows lost them](../bugs/snapshot-at-sequence-0.md). It caused the failure of `SpaceReclamationTest`. | Fixed |
| The timeout of `MovedTablesTest.filesThatAReadHeldDuringTheirDeletionAreUnlinkedWithoutAnotherFlush` was a fault of `UnlinkPacer`: an obsolete file stayed until the next flush. | 3741bec2 had fixed it by reading. In a loop of the test's steps, a file stayed for 15 s in 4 of 455 rounds before that commit, and in 0 of 558 after it. |
| The black-box scenario `membership` with `DEFAULT_CHUNK_COUNT = 200_000`, seed 38, broke `liveness`; every other check held. A drain of 27,902 chunks moved 1,548 in about six minutes, and a reshard took ten. The later faults did not run. | [Fixed](../bugs/starved-drain.md) |

## Promises that held

| Promise | What ran |
|---|---|
| RocksDB reads exactly the rows of an export | `ExportedRowsTest`: one row, empty and 1 MiB values, keys of 1 KiB with a shared prefix, keys that extend each other, and sizes around the block and the buffers. Scans in both directions, lookups, seeks and `verifyChecksum`, after the ingestion, a restart and a compaction, with and without older rows. |
| A copy on several cores loses no write | Three servers, 40,000 keys of up to 1 MiB (288 MiB), a fifth of them in one tag. Twelve reshards of all rows beside 116,000 writes and deletes, with 9 to 15 exports open at once: five with `kill -9` of a server, two with SIGSTOP, two aborted, one stopped, one with a step-down. Every key was read after each. No reply was wrong, and a scrub reported no difference. |
| A planned end follows its start, within the copy | `ScanPlannerTest` |
| Runs of chunks keep one owner, stops and aborts true, and backups whole | The black-box scenario `short` with `DEFAULT_CHUNK_COUNT = 200_000`: 3,093 ownership changes, 53 stops, 10 aborts and 69 terms |
| A lazy split keeps the map | `SplitActionsTest.lazySplitKeepsRunsAtTheEdgesOfBitmapContainers`; once also with 10,000 moves before the split |
| After `kill -9`, an ingestion of several files and a checkpoint are whole or absent | `CheckpointCrashTest` with `-DkillCount=120`, each start with its links. The kills left 47 temporary directories and 27 checkpoints without a description, which the next start deleted. |
| The scan for unknown fields agrees with the parser | `UnknownFieldsTest.scanAgreesWithTheParserForEveryFieldAndWireType`, for every message within an envelope or a log entry |
| All of it under seeded faults | 120 seeds from 370000 passed. 36 exported in parallel, 26 a missing part, 59 moved a run, and 74 ingested files together. |

## Read, without a finding

| Code | Looked for |
|---|---|
| `ScanExports`, `CopySource`, `CopyScheduler` | A gap or an overlap between parts after a failure or a size limit; a part that misses a change; a slot that is never released |
| `MoveActions`, `CopyTable`, `ChunkMap`, `RecoveryActions` | A check of only a run's first chunk; a page of an older layer that overrides a newer one; a layer that outlives a recovery |
| `CheckpointBuilder`, `StartupLinks`, `IncomingSnapshot` | A file that is deleted before its link; a page that counts before its changes; a batch whose files do not ascend |
| `WriteAllowance`, `UnreachableReplicas`, `MemberProbes` | A repair that repeats for ever. One cost, not measured: a throttled rebuild now refuses its shard's writes until its progress has covered the last burst. |

Not run: the `dense` scenarios (`dense` itself was ended after 30 minutes, without a verdict), a power failure during a checkpoint, `recover` after a split, a slow rebuild or a cut link on real processes, and a store with thousands of files.

## The changed tests

| File | Verdict |
|---|---|
| `TableWriterTest` (deleted) | As strict: `TableEncoderTest` flips bits in every block before its checksum, which includes the separators of the index |
| `StalledServerTest` | Stricter: the expected failure is now an assertion, for two cluster sizes |
| `RetentionTest`, `StoreFilesTest`, `CopySenderTest`, `FollowerExportsTest`, `StateImage` | As strict: new signatures, and additions |
| `RocksStateStoreTest` | Stricter: a second link name |
| `SnapshotTest`, `BalancerTest`, `KeptCopyActionsTest`, `SplitActionsTest`, `ReplacedStoresTest`, `DiskControllerTest`, the model | Only additions |
| `FakeStateStore` | As strict: it refuses a call's files together |
| `SplitWorkload` | As strict: single chunks before the first split, and runs after it |
| `workloads/archive.yaml`, `workloads/regressions.yaml` | As strict: they renew the imbalance, so that the faster balancer still has work |
| `SpaceReclamationTest` | This check added a read of its snapshot |
