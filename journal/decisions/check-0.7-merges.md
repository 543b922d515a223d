# Independent check of merges, exports of changes and commands inside a node

A model that did not write this code made the check, on 9957b900. The machine had a load of 100 to 220 on 32 cores, so no time here is a measurement.

## Promises, and what was run

| Promise | Run | Result |
|---|---|---|
| Each scheduled backup is one instant, through merges, prunes and faults | 3 coordinators, 4 servers, 4,000 keys, one writer with skewed writes and 30% deletes, `--every 2s --keep 25`. In turn: a reshard, `merge --all` with a step-down, SIGKILL of a server, aborts of jobs, step-downs, SIGSTOP, SIGKILL of a coordinator, a lost disk, `backup --full`, SIGKILL of all nodes, and SIGSTOP of S3. Each backup was exported and compared with the writer's record, including the writes acknowledged before its begin. The kept ones were compared again at the end. | Directory: 114 backups exact, 112 of them scheduled, with 21 faults. Encrypted, on SeaweedFS, in two runs: 88 and 37 exact, 121 of them scheduled, with 53 faults. 62 merges and 21 prunes committed, and no job failed. |
| A restore beside a merge is exact | After each of the three runs, into another layout | Exact |
| `--since-backup` turns any backup into any other | 216 random pairs in those runs, and 6 pairs across a split from 3 to 12 chunks, merges, a full backup and an upgrade, in both directions | Exact |
| `--prefix`, `--as-of` | A whole tag, part of one and none; the microsecond of a cut and the one before | Exact |
| `import --overwrite` applies deletes, and `import` refuses them | 720 rows and 814 deletes of an undo | The cluster equalled the earlier backup. Without the option, exit 2 and no change. |
| `--keys-file` reads files as users save them | 12 variants of one file; a million keys over HTTP with a heap of 512 MiB | 10 gave the same rows. Trailing spaces belong to the key, as documented, and the summary counts such keys as missing. An empty file selects nothing. |
| A killed import writes no further row | SIGKILL during the commits of 200 MB, once | 354 of 1,000 sampled keys existed 0.5 s later, and the same number when the job had failed. |
| A node's shutdown ends its commands | SIGTERM during an import and an export over HTTP | The job was aborted, the answer was 409, and no file remained. |
| Repositories of 0.6.2 work | Three backups by that release, then verify, merge, increments, split, restore and prune | Exact |

Reading found no way to take a stale task result. A preparation has its own time, a marker is random, a probe has a random id, and the other backup tasks name their backup.
An earlier leader's plan of a prune is checked against a new listing before it deletes, and one of a merge changes no backup.

## What broke

| Fault | Evidence | Fix |
|---|---|---|
| An export over HTTP could end its node. A live export held 1,000 values of any size. | Two exports of 1,100 values of 1 MiB ended a coordinator with the default heap by `OutOfMemoryError`. The first guess, that one export would suffice, was wrong. | Pending reads are limited to a sixteenth of the heap, at the largest value size: 128 in a node. The same run passes. A window that adapts to the sizes seen would not bound a run of large values after small ones. |
| Each export over HTTP left a shutdown hook in its node. | Reading | `SignalGuard` removes it. |
| A command whose lease had ended got one interrupt, where a child process had exited. | Reading | The interrupt is repeated. Ending the node was rejected, because a hung export must not stop a server. |
| `merged-backups` accepted an empty or outdated backup, and a repeated key. | It passed a minimum of 0 batches. | The checker requires the batches acknowledged before the backup's begin. |

## Open

- A prune whose kept backups lack verification records reads them on one server. With 4,000 shards, one had not ended after 120 s.
- A schedule verifies only the layers of its newest backup. A replaced layer that a `--keep-daily` backup needs is not verified again.
- A command in a call that ignores interrupts, as on a hung mount, can outlast `BackupLease.REMOVAL_DELAY`.
- By reading: two merges of the same backup write one record, so a smaller one that ends later displaces the result of `merge --all`. No row is lost.
- By reading: an import over HTTP of many GiB merges its runs on up to 16 threads of about 30 MiB each, beyond its sixteenth of the heap.

Not run: more than one group of shards, the probe's tolerated tenth of the servers, bases older than 16 backups, `--since-backup` across histories, a restore over HTTP, and files of more than a few MiB in a merge.

## Changed tests

| Files | Verdict |
|---|---|
| The tests that moved to `runtime/tools` | Identical |
| `BackupRestoreTest`, `ImportJobTest`, `PaymentsApplicationTest`, `RollbackDuringCommandTest`, `SalvageRecoveryTest`, `StoredRows`, `ValkeyDifferentialTest` | As strict: paths, imports and arguments |
| `RetentionTest` of backups, `BackupActionsTest`, `S3BackupTest`, `RespHalfCloseTest`, `RestoreSeedsTest`, `RestoreWorkload` | Stricter: only additions |
| `HttpBackupTest`, `BackupOperationLogTest` | As strict. There is no child process to wait for, and the first asserts that. |
| `BackupLeaseTest` | Was weaker: nothing showed that a confirmation extends the lease. That test is restored. |
| `ImportWorkload`, `MemorySource`, `SeededRun`, `MemoryRepository` | Stricter: killed commands, failing probes, router threads, copies of the repository and whole merges. The simulated merge has no rows, so only `LayerMergeTest` and real processes check those. |
| `RepositoryJobWorkload` | As strict. Backups fall from 4 in 6 jobs to 4 in 7. Repeating an unanswered submission is what the manual requires of a caller. |
| `TransactionWorkload` | Stricter: a write whose previous value was lost now counts as definite. |
| `shuffled_recoveries.py` | As strict: it waits for a node's answer where it raised a `KeyError`. |
