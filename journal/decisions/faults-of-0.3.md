# The faults of version 0.3.0, and their tests

"Test" means that [the review](test-change-review.md#tests-of-the-faults-of-030) ran the test on e40c0ae and saw it fail. Where a test needs newer interfaces, its input was given to real processes
of e40c0ae instead, once each: three servers, 2,000 rows of 4 kB in an ingested file, and a preloaded library like the tests' `disk-faults.c`.

| Fault | Test | On e40c0ae |
|---|---|---|
| A17 | `ExportIntegrityTest` | Input: one bit in the first write of an export. All three recipients were damaged, and the shard was unavailable. Now the export is discarded. |
| A18 | `ScrubTest.replicaAndItsCopyDoNotOutvote…` | Test |
| A19 | `LargeDeleteTest` | Test |
| A20 | `ProcessEnvironmentTest.serverWithoutEpoll…` | Test |
| A21 | `StagedCopyTest.shardServesAgain…` | Test |
| A22 | `StagedCopyTest.memberWithoutSpace…` | Test |
| A23 | `StagedCopyTest.noFileIsKeptForADeadMember` | Test |
| A24 | `ProcessEnvironmentTest.serverRunsInALocale…` | Test |
| A25 | `ProcessEnvironmentTest.migrationWithoutDirectIo…` | Input: `O_DIRECT` returns `EINVAL` in a directory labelled format 2. It was left as `3-migrating`. |
| A26 | `DamagedFileTest.blockThatReturnsEio…` | Input: `pread` of one block returns `EIO`. The server exited. |
| A26 | `ProcessEnvironmentTest.idleConnections…` | Test: no refusal came in 5 minutes. |
| A27 | `DamagedFileTest.leaderWhoseReadsHang…`, `StatusTruthTest.leaderWhoseReadsHang…` | Input: 7 of 7 reads failed in 15 s, and `health` exited 0. |
| A28 | `StagedCopyTest.slowMemberSlowsTheCopy…` | Test |
| A29 | `DamagedFileTest.salvageSavesTheUnion…` | Input: `status` advised a restore, and no command saved the rows. It listed all three replicas; the list of two was [reproduced only in the simulator](damaged-replicas.md). |
| A30 | `SnapshotStreamTest.concurrentStreamsShare…` | Test |
| A31 | `BatchedRestoreTest.killedRestoreResumes…` | Input: 300,000 rows, syncs of 1 s, `kill -9` and a rerun. It exited 75 with "cannot keep up" after 18 s. Now it ends in 47 s, on a busy machine. |
| A32 | `ClockStepTest` | Test |
| A33 | `SilentServerTest` | Test: writes took [up to 2.7 s](failure-detection.md#servers-learn-no-gaps). On real processes the input gave 8 `UNKNOWN`. |
| A34 | `RespHalfCloseTest` | Test, for TLS and an incomplete command. Input: none of 60 scripts got `OK` from an idle cluster. Now all 60 do. |
