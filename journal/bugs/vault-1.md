# vault-1: `prune` deleted the last backup of rows that a shard lost after a restore

- **Found by** a model attacking the fix of [nights-5](nights-5.md), on real processes.
- **How it showed.** A new cluster restored a backup while one server was down. The other two lost their disks, and `recover --trust-disks` went on without the rows.
  The next `backup` and `prune --keep 1` exited 0 without a warning, and left 0 of 1,000 rows in the repository. The same happened after an upgrade from 0.5.0.
- **Cause.** `Predecessor` took two records of the coordinator as proof of descent: a finished restore of the newest backup, and the beginning of a backup whose manifest names no cuts or is damaged.
  Neither record rolls back with a shard.
- **Fix.** Only the shards' logs prove descent from the newest backup. Without that proof, the backup begins a history.
- **Rejected.** Recording each shard's log position at the end of a restore would keep one history, but changes the coordinator's state, and does not help backups of 0.5.0.
- **Cost.** After a restore into a new cluster, the upgrade, or a damaged newest manifest, `prune` keeps and names the earlier history's backups until `--delete`.
- **Not changed.** For a concurrent backup that was cut after the newest finished one, the coordinator's record of its beginning still decided, until [prune-1](prune-1.md).
- **Tests.** `BackupAfterRollbackTest.pruneKeepsARestoredBackupAfterARollbackOfTheServer` and `pruneKeepsABackupWhoseCutsWereUnreadableAfterARollbackOfTheServer`.
  `emptyClusterDoesNotSupersedeTheBackupOfALostHistory` expected that the restored backup is deleted, and now expects that it is kept.
