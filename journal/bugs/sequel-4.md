# After a restore into the same, emptied cluster, the undo with `--as-of` destroyed correct rows

- **Found by** a model testing the fix of [procedures-3](procedures-3.md).
- **How it showed.** `export --as-of TIME --since-backup 3` took backup 2, which a restore of backup 1 had discarded. Its import deleted 100 correct rows and corrupted 100.
- **Cause.** The check saw only the starts of histories. This restore begins none, because the shards' logs continue.
- **Fix.** From cluster version 9, a manifest has the id of the cluster's latest restore. `--as-of` exits 3 if that differs between its choice and the next readable manifest, or that of `--since-backup`.
- **Rejected.** Beginning a history, which would also change what a prune keeps and what a restore selects by default.
- **Tests.** `UndoAccidentTest.refusesATimeAcrossARestoreIntoTheSameCluster`.
- **Cost.** Up to three more manifest reads. The refusal also covers a restore that was begun and abandoned, and the finalized upgrade of a cluster that was once restored. `--backup` still works there.
- **What remains.** Two backups from below cluster version 9 do not show a restore between them. Nor does the repository know of a restore before the first backup after it, so until then `--as-of` selects a discarded backup, as a later test showed.
