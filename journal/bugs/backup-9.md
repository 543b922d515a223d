# backup-9: `verify` accepted snapshots from both sides of a restore

- **Found by** a model testing backups. Under one stop it saved shard 0, restored a backup, and saved shard 1. `verify` exited 0 for a set that lacked 476 of 1,000 rows.
- **Cause.** A restore is allowed under a hold and changes no map version, so nothing in a snapshot's header told the two sides apart.
- **Fix.** The header ends with the restore version, which `verify` compares. `snapshot` also fails if that version differs between its status reads before and after the cut.
- **Rejected.** The report proposed a suffix on the stop ids, but `snapshot --json` prints those and scripts compare them.
- **Cost.** 8 bytes. The format stays at version 1: released readers ignore the end of a header, and an absent field means 0. A set taken by 0.5.0 has no such evidence.
- **Tests.** `BackupSetTest.snapshotFromTheOtherSideOfARestoreIsNamed`, `SnapshotStreamTest.restoreDuringTheCutIsRejected`.
