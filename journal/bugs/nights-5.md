# nights-5: a recreated cluster's backups made `prune` delete those of the lost cluster

- **Found by** a model testing nightly backups, by reading. Another reproduced it on real processes.
- **How it showed.** A cluster was recreated from its file, a client wrote one row, and the nightly script ran. `prune --keep 1` deleted the only copy of the old rows.
- **Cause.** `prune` assumed that a newer backup supersedes an older one. That holds only if its cluster descends from the older one's state. A restore of volumes, `recover --trust-disks` and a restore of an older backup break it too.
- **Fix.** After its cut, a backup decides whether it descends from the newest one: by the shards' histories, which a full backup now asks too, or by the cluster's finished restore of it.
  If that manifest has no cuts or is damaged, the coordinator's record of its beginning decides. ([vault-1](vault-1.md) removed both uses of the coordinator's records.) Otherwise the backup writes `histories/ID`, before any process can publish it.
  `prune` applies `--keep` and the rule of the last intact backup to each history, reports the earlier ones, and deletes those only with `--delete`.

| Rejected | Why |
|---|---|
| Refuse the backup | The new rows would stay unsaved. |
| Refuse the prune | The repository would fill while nobody reads the script's mail. |
| A random id for each bootstrap | It misses rollbacks, and changes the coordinator's state. |
| A history id in the manifest | One corrupt read would put a backup into the wrong history. A file's name is proved by a listing. |

- **Cost.** Up to N more backups for each history, until the operator deletes them. Doubt begins a history: two concurrent first backups of a new cluster, or over 1,024 recorded leaderships of a shard between two backups.
  Backups that 0.5.0 took on both sides of a recreation are not separated. [`restore` needs `--backup`](default-backup.md) if there are several histories.
- **Tests.** `BackupAfterRollbackTest` (three tests), `CatalogTest.pruneKeepsTheNewestBackupsOfEachHistoryUntilTheyAreNamed`, `damageInAnEarlierHistoryKeepsItsIntactBackupAndBlocksNoPrune`.
