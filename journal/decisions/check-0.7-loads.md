# Check of restores and imports by table files

A model that had not written [the loads](loads.md) read their code, ran faults on real processes, and reviewed the replaced tests. It found one wrong result: [a killed import replaced the rows of the next one](../bugs/killed-import-overwrites.md).

## Runs

Three servers, on two cores of a busy machine. Each line is one run. Unless it says otherwise, every row of an export was compared with a record of what was written, and none differed.
Beside the imports of 120 and 142 MB, a client set, deleted and read back 300 keys: 18,510 writes, and no wrong read.

| Procedure | Result |
|---|---|
| Import of two files (140,974 rows, 120 MB) with keys repeated within and across them, an empty key and value, and keys that exist or were deleted since the last backup. SIGKILL of a server and a coordinator in mid-load. | Exit 0, 122,036 rows, and exactly the expected 21,043 skipped. A `WATCH` from before it failed. |
| An incremental backup after that, restored into 5 shards with 5,000 chunks; then a reshard | Equal. An `abort` after the commit was `too_late`. |
| Every row deleted, a backup restored into the same cluster, and an incremental backup exported | Equal |
| A restore aborted in mid-load; a reshard of its loaded chunks; the restore repeated, with SIGKILL of two servers and the coordinator | Exit 3, then exit 0 and equal |
| `import --overwrite` (142 MB, with 60,000 rows of one `{tag}` and a value of 1 MB): SIGINT, then SIGKILL before any row was staged, then a repetition | The first job was aborted. Exit 0 and equal. |
| The same import into an empty cluster beside five backups, and one more incremental backup | The cluster and the last backup were equal to the record. |
| `restore DIR`: SIGKILL of the command, `--discard`, and a repetition with SIGKILL of a server | No rows, then exit 0 and equal |
| SIGKILL of `import --overwrite` during its merge, and an import of newer values | **Exit 0, and 4,301 of 5,000 rows stale.** A large import now waits. |

Not tried: S3 faults and TLS during a load, a full `--temp-directory`, `restore --volumes` during a load, and a reshard that is still copying when a restore begins (it committed first in both attempts).

Reading found no fault in these: a read in flight during a switch (it compares the storage id afterwards), the row versions of staged files, delete records beside loaded rows, and the precedence of repeated keys across runs and their merges.

## Replaced and deleted tests

| File | Verdict |
|---|---|
| `BatchLoaderTest`, `RepositoryRestoreTest` | Their code is gone. |
| `BatchedRestoreTest` | Weaker: the killed restore on a slow disk was deleted. It is back, and waits for the job instead of rows in the log. |
| `BackupRestoreTest` | Weaker: its interruption now precedes the first row. The new `PartialRestoreTest` kills every node after one of two shards is loaded, and checks the fence, `--abandon`, the resumption and `--discard`. |
| `RestoreSafetyTest` | As strict. The job's commit is the finish, so the request that a discard can precede is now the load. |
| `BackupAfterRollbackTest` (its restore case) | As strict: the same faults at the same step. |
| `RollbackDuringRestoreTest` | As strict. One shard's rollback must now end with every row. The case between the entry check and the finish went with that check. |
| `RestoreSeedsTest`, `RestoreProbe` | The three deleted probes were in deleted code. It has twice the seeds, half of them imports, and seven new probes. |
| `TraceConformanceTest` | **Weaker, and not restored.** It omits the restore seed, 28, which the model rejected. The model of moves has no step for a load, or for the restart of a reshard's copies at its begin. `load.pml` and the simulator's invariants cover loads, but no trace ties the code to that model. |
| `ImportJobTest` | No test had a watch beside a merge. One now does, and fails if `Loads.countRowChanges` is constant. A transaction that is checked while the commit is in the log, but not applied, still has no test. |
