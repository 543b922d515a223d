# backup-8: a wrong incremental backup after `recover --trust-disks`

**Found by** a model testing backups, on real processes.

**How it showed.** A shard resumed from an old disk. The next backup had 0 changes and 700 wrong rows of 1,000, and `backup` and `verify` exited 0.

**Cause.** Only the coordinator was asked whether the base belonged to this history. A shard that had lost entries got the present row version with its next directive.

**Fix.** A backup is full unless every shard's log contains its cut of the base. `--full` is no longer needed.
[shard-history.md](../decisions/shard-history.md) has the design, the wrong guesses and the cost.

**Tests.** `BackupAfterRollbackTest.backupAfterARollbackOfTheServerIsFullAndTheNextOneIncremental`, `ShardReplicaTest.cutSaysWhetherTheShardsHistoryContainsItsBase`,
and the race `base-is-a-version`.
