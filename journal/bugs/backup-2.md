# backup-2: a recreated cluster builds on its predecessor's unfinished backup

**Found by** a model testing backups, on real processes.

**How it showed.** A backup was killed after its uploads, and the cluster was recreated. The next backup exited 0 with none of the new 5,000 rows, and 20,000 foreign ones.

**Cause.** Resuming recorded the foreign backup as finished in the new coordinator, and that record was the only test of a base.

**Fix.** The shards decide whether the base is of their history. The foreign backup is still published, because it may be the last copy of the predecessor's rows,
but it does not become this cluster's last backup.
[shard-history.md](../decisions/shard-history.md) has the design, the wrong guesses and the cost.

**Tests.** `BackupAfterRollbackTest.unfinishedBackupOfALostHistoryIsPublishedButIsNeitherTheLastBackupNorABase`.
