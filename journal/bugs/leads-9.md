# leads-9: one corrupt file in `pending/` blocked every backup

**Found by** a model testing backups, on real processes.

**How it showed.** `backup`, `backup --full` and `backup prune` exited 3, and that prune had nevertheless deleted a backup.

**Cause.** All pending records were parsed before any could be discarded.

**Fix.** A backup discards an unreadable record by its file name. A prune reads the records before it deletes anything, and names that remedy.

**Tests.** `CatalogTest.pruneDeletesNothingBesideACorruptPendingRecord` and `RepositoryBackupTest.committedBackupThatCannotBePublishedIsFreedWithItsBase`.

**Cost.** None.
