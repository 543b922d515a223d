# A plain `restore` selected a nearly empty backup

- **Found by** a model that studied the known issues, on real processes. Back up 1,000 rows, recreate the cluster, write one row, and back up again: `restore --repository R` exited 0 with one row.
- **Cause.** The default was the highest id. The guard against an empty backup is defeated by one write, such as that of a health check.
- **Fix.** The repository already marks each backup that is not proved to descend from its predecessor ([nights-5](nights-5.md)), and `prune` keeps the newest backups of each such history.
  `Catalog.selectDefaultBackupId` uses the same marks: with several histories, `restore` and `export` exit 3 and list the last backup of each. `verify` keeps its default, because the nightly script must check the backup that it just took.

| Rejected | Why |
|---|---|
| Refuse the backup that begins a history | The new rows would stay unsaved. |
| Select the largest history | Size is no evidence: the smaller cluster may be the right one. |
| Compare the history ids of the manifests | A rollback of one shard keeps the id and loses rows, and `recover --coordinators` changes it and loses none. The shards' logs decide both correctly. |
| Trust the coordinator's record that it restored the previous backup | It outlasts a rollback of the shards ([vault-1](vault-1.md)). |

- **Cost.** After a restore into a new cluster and its first backup, `--backup` is needed until the earlier history is deleted, although the newest backup has the rows.
- **Test.** `BackupAfterRollbackTest.backupOfALaterHistoryIsNoDefaultAndPrunesNoBackupOfTheEarlierOne`, which also runs the nightly script's three commands for three nights.
