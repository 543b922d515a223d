# sequel-4: After a restore into the same, emptied cluster, the undo with `--as-of` destroyed correct rows

- **Found by** a model testing the fix of [procedures-3](procedures-3.md).
- **How it showed.** `export --as-of TIME --since-backup 3` took backup 2, which a restore of backup 1 had discarded. Its import deleted 100 correct rows and corrupted 100.
- **Cause.** The check saw only the starts of histories. This restore begins none, because the shards' logs continue.
- **Fix.** From cluster version 9, a manifest has the id of the cluster's latest restore. `--as-of` exits 3 if that differs between its choice and the next readable manifest, or that of `--since-backup`.
- **Rejected.** Beginning a history, which would also change what a prune keeps and what a restore selects by default.
- **Tests.** `UndoAccidentTest.refusesATimeAcrossARestoreIntoTheSameCluster`.
- **Cost.** Up to three more manifest reads. The refusal also covers a restore that was begun and abandoned, and the finalized upgrade of a cluster that was once restored. `--backup` still works there.
- **Before the next backup.** A later test showed that `--as-of` still selected the discarded backup while that was the newest. Now a restore of another backup into the repository's own cluster writes `data/NEWEST/discarded` together with its pin, and `--as-of` exits 3 while that backup is the newest.
  The file has no time, because the command's clock need not agree with the coordinators'. So a drill under the same cluster id also causes the refusal, until the next backup. The test is `BackupsByTimeTest.restoreOfAnEarlierBackupDiscardsTheNewestOneUntilTheNextBackup`.
- **What cannot be known.** A restore from volumes or another source, or from a read-only repository, leaves every byte of the repository as it was. `export --as-of` reads nothing else, and a restore runs where the old cluster may be gone, so both must answer as if no restore had happened. The manual asks for a backup after those.
- **What remains.** Two backups from below cluster version 9 do not show a restore between them.
