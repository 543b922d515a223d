# backup-14: a backup that failed after its commit decision was never freed

**Found by** a model testing backups, on real processes.

**How it showed.** A file of an unpublished backup was missing. Every later backup said that it discarded it, but it and its base stayed.

**Cause.** The commit was recorded before the files were checked, after which an abandonment is an `id_conflict`.

**Fix.** The files are checked first. If a committed backup cannot be published, its pending record is deleted, and a prune frees the files.

**Tests.** `RepositoryBackupTest.committedBackupThatCannotBePublishedIsFreedWithItsBase`.

**Cost.** None.
