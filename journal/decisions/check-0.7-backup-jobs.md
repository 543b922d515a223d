# Independent check of backup jobs, the schedule and incremental reads

A model that had not written this code read the drivers, the scheduler, the repository's steps, the pruner, the verifier, the commands and the version marks. It found no way to publish wrong rows.

## Found and fixed

| Bug | Found by |
|---|---|
| [A repeated prune ran an aborted job](../bugs/aborted-prune-runs-locally.md) | Reading, then real processes |
| [A schedule built an increment on known damage](../bugs/schedule-increment-on-damage.md) | Reading, then the simulator |
| [A scheduled prune read the oldest kept backup](../bugs/prune-reads-oldest-backup.md) | Reading, then a test |
| [Closing the store discarded a mark](../bugs/mark-lost-at-close.md) | CI |
| [A failed cut named the wrong cause](../bugs/cut-refusal-hidden.md) | CI |

The schedule's test was seen to fail with an interval of 60 s, and was then shortened to 20 s. The new test of the mark and `PruneFallbackTest` were not run on the old code; both bugs were reproduced there by other means.

## Runs on real processes

Each had 3 coordinators, 3 servers and a directory repository. One client set and deleted skewed keys. Each export had to equal a prefix of its acknowledged batches and a part of the next one.
That comparison reported each of five mutations: a stale, a lost, a revived and a future row, and an outdated backup.

| Run | Faults | Result |
|---|---|---|
| 2 MB, every 3 s, `--keep 12` | A reshard with 3 step-downs, SIGKILL of a server and a coordinator, an empty disk, SIGKILL of all nodes | 28 backup ids. The 16 kept backups, and one after each fault, were right. |
| The same with `--keep 4` and a manual full backup: `python3 -m regressions scheduled-backups` | The same | Passed. The first backup's files were pruned. |
| 40 MB in table files, every 3 s, no retention | 3 reshards, each with a step-down, an empty disk, SIGKILL of a server and a coordinator | All 15 backups were right, 14 of them incremental. |
| The same rows, every 1 s | 2 reshards at 1 MiB/s, each with a step-down, SIGKILL of a server and a coordinator | All 51 backups were right, 49 of them incremental. The reshards committed after 20 and 16 s, so the holds did not starve them. |

On one server, a corrupt full backup failed `verify --new` and blocked the prune, a barred id was refused, and both commands worked locally once the cluster was down.

Not run: S3 faults under a schedule, a repair onto another server, and more than 4 shards.

## Replaced and deleted tests

The comparison is with c4d7cc2f.

| File | Verdict |
|---|---|
| `RepositoryBackupTest` | **Weaker; restored.** It lost the prune beside a pending increment, now in `BackupStepsTest.pruneBetweenAnyTwoSteps...`, and the check that a lost cut leaves no files, which is back. Its fault cases use full backups. Increments meet those faults in `RepositoryJobTest.incrementKeepsItsCutAfterBothLeadersCrash` and in `scheduled-backups`. It checks the files of an unwritable backup only after the next backup, as the manual now promises. |
| `BackupAfterRollbackTest` | **Slightly weaker.** Three cases moved to `BackupStepsTest` with their assertions, but set the coordinator's inputs themselves. No test now rolls a real cluster back between the preparation and the cut, or checks that publishing a lost history's backup leaves `last_backup` unset. Only `BackupDriver.publishBackup` logs that event, and only for its own backup. |
| `HttpBackupTest` | Right. The backup now outlasts its node, and the test checks that it runs once. |
| `BackupConfirmationTest` | Stricter. The old case expected an unconfirmed page to be accepted. |
| `BackupRestoreTest` | Equal for backups. Its restore is interrupted by an exception in place of a missing file. |
| `S3BackupTest`, `S3StoreTest` | Stricter. No assertion was removed. |
| `CatalogTest`, `RepositoryFaultTest`, `DamagedRowTest`, `PartWriterTest` | Equal. Only the calls changed. |
| `BackupWorkload` | Equal checks. The probe `DELETE_BACKED_UP` has a slightly wider condition. |

## Limits found by reading

- A schedule has one marker, so it does not detect a server that sees a copy of the repository from after the schedule was set.
- `--keep-within` alone protects no earlier backup once a backup follows a longer gap, or a forward step of the cluster time.
