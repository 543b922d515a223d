# Check of the rolling upgrade from 0.7.0

A model wrote and ran `scripts/test-upgrade` on 32 cores that had a load average of 70 to 380 from other work. It found no fault of the product in a mixed cluster, and no missing gate.

## Why a new test

Both `RollingUpgradeTest`s run two builds of today's code, so a change without its gate is in both. This test runs the real 0.7.0 (8c285cba) under the recorder and checks of `verification/blackbox`, whose README lists its steps.
`cli`'s fixtures were the other option, but they have no TLS, backups or check of linearizability. It is no stage of `scripts/test`, because CI may have no git history.

## Runs

| New build | Result |
|---|---|
| eaface06 | Ended in the second mixed stage by a fault of the test: its Java client expected a watch never to fail without a write. |
| eaface06, without empty disks | All stages and 174 restores held. `retry` and `order` failed, in the samples that were read by the faults of the test below. |
| b81135b0, with 0.7.0 built by the script | **Passed** in 21 minutes: 66,632 writes, 316 stops, 345 aborts, 13,255 ownership changes, 256 terms, and 47 backups, of which 0.7.0 also restored the 39 from before the finalization. |
| 36aed914, with the launcher as an argument | **Passed** in 9 minutes: 100,385 writes, 298 stops, 314 aborts, 18,534 ownership changes, 111 terms, and 22 backups, 16 of them also restored by 0.7.0. |

The two faults of the test: the new release adds null fields to the JSON of a hold, which `retry` took for another outcome, and `order` took the backups of two repositories for one reader's sequence.

## Planted missing gates

| Plant | Result |
|---|---|
| The scrub's hash gets another seed, which is harmless unless releases are mixed | **Fails** in the first mixed stage: the replicas are found to differ, and the old client exits. A first run had no verdict after 13 more minutes, so the test now exits at a failed step. |
| `ChangeHashes` hashes writes at version 8 | Not noticed in seven stages. |
| `DriverRecords` logs the progress of jobs at version 8 | Not noticed in five stages. |
| `ResultExpiry` proposes its new log action at version 8 | Not noticed in six stages. It needs a leader that has run for 2 minutes beside an old follower, and those stages were probably shorter. |

The last three runs were ended early to free the machine, so they had no final check or restore. **The test sees a missing gate only if clients, the scrub or a backup can see its effect.** It does not compare the replicas' other state, and does not wait for slow timers. The review stays necessary.

## Review of the gates

The changes of `core/`, the stored formats and the messages from 8b5df027 to 36aed914 were read against the rules of contributing.md. These are ungated, and need no gate:

| Change | Why |
|---|---|
| The ages of holds without an expiry are logged | 0.7.0 applies that action in the same way, to any hold. |
| `OwnershipRepair.isUncommittedInMap` asks whether a move has committed | Version 8 sends no arrivals, and a kept receipt belongs to a move that its directive does not list. |
| New fields of `WorkState` | That record is logged only from version 9. |
| Acquisitions in an inventory | They only decide between contradicting claims, which version 8 refuses anyway. |
| `founder_disk_ids` in `identity.properties` | The key is optional, and 0.7.0 ignores it. |
| The files `discarded` and `restored-*` in a repository | 0.7.0 listed, pruned and verified a repository that had both. |

While the coordinators' leader runs 0.7.0, it reports no node's topology version, so an HTTP removal of a user through a new node lists every node in `unconfirmed_nodes`. That errs on the safe side. It was read, and not run.

## Files of earlier releases

| Format | Test on files that a release wrote |
|---|---|
| Data directories 2, 3, 5, 6 and 7 | `UpgradeTest`, `MigrationTest` |
| Data directories 4 and 8 | None existed. `UpgradeTest` now has files of 0.4.0 and 0.7.0. |
| Data directory 1 | Only a directory of format 2 with an edited number |
| Snapshot file 1 | `ReleasedSnapshotsTest`, `UpgradeTest` |
| Snapshot file 2, repository 1 | None existed. `UpgradeTest` now restores those of 0.7.0. It has no repository of an earlier release. |
| Cluster file 1 | Each archive of data directories has one, which the fixture's program wrote and that release accepted. `scripts/test-upgrade` uses one from `init` of 0.7.0. |

All of these passed.

## Not covered

Changes of membership, splits, S3, volume snapshots, recoveries and partitions in a mixed cluster, and more than a few MiB of rows.
