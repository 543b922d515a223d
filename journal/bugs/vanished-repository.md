# A backup to a vanished mount exited 0

- **Found by** a model that read the manual, which told users to add `mountpoint -q`. If the command and all servers lacked the mount, `backup` created a repository on the local disk.
- **Cause.** Only the repository knew that it existed.
- **Fix.** The BEGIN of a backup, and the begin of a restore from a repository with the cluster's own id, record the location and the repository id in the coordinator's state.
  `BackupDestination` compares them before it creates anything. A missing or different repository is exit 3 without `--new-repository`.

| Rejected | Why |
|---|---|
| A command that creates repositories | Every first backup would break, and a script that runs it each night has the bug again. |
| Record only the last location | A cluster with two repositories would be protected at neither. |
| Record every location | A script with a new directory each night would grow every status. The 32 most recently used are kept. |
| Refuse any new location in an upgraded cluster that has a last backup | Its first backup to a second location would fail. |
| Fail if any server lacks the mount | One of 400 servers usually has some fault. A server checks the repository id before it writes, so another replica uploads, and the backup is whole. If no replica of a shard can, the backup exits 75. |

- **What remains.** The first backup after an upgrade from 0.6.2, or of a recreated cluster that has restored nothing, has no record to compare.
- **Cost.** One more read of the repository's header, and about 100 bytes in a status for each location.
- **Tests.** `RepositoryLocationTest.vanishedRepositoryIsReplacedOnlyOnRequest`, `BackupAfterRollbackTest.clusterThatHasRestoredARepositoryExpectsItAtItsFirstBackup`, `BackupActionsTest`, and `RepositoryMountTest` for single servers.
