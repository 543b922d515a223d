# known-13: An unconfirmed backup counted as intact

- **Found by** a model that tested the known issues: two replicas died after the cut, and the third had stale blocks.
- **How it showed.** `backup` and `verify` exited 0 for 10,035 of 12,000 rows.
- **Cause.** The lack of a confirmation was only a warning, and lasted until `backup --full`.
- **Fix.** `Repositories.findDefect` decides for everyone. `backup` and `verify` exit 3, a prune keeps the newest confirmed backup, the backup is no recovery point, and a restore or export uses it only by name.
  The manifest lists the unconfirmed chunks. Their owners upload every row in the first backup at which they have two live replicas. An unconfirmed backup of 0.7.0 is followed by a full one.
- **Wrong guess.** I first uploaded the listed shards again. After a move that left the rows unconfirmed for one more backup.
- **Rejected.** Refusing the backup, when the last replica is most in need of one. A full backup of the cluster, which at 100 TB stops all other backups for hours.
- **Tests.** Three in `IntactBackupTest`, `RecoveryPointTest.unconfirmedBackupIsNotTheLastOneAndItsShardsAreUploadedAgain`, `ScheduleDamageTest.unconfirmedBackupIsNoRecoveryPoint`.
- **Cost.** One more retained backup, and a full upload of those shards. Below cluster version 9, each backup after an unconfirmed one is full.
- **Snapshot files.** At first only `backup --output` itself reported the defect. It now leaves `shard-N.unconfirmed`, for which `verify DIR` exits 3 (`UnconfirmedSnapshotsTest`; the download's part was checked only on processes, with two replicas killed during it).
  A flag in the snapshot would need a new format, and the confirmation is known only after the download. A command that is killed between the two leaves no marker, and nor does a copy of the snapshots alone.
