# backup-5: a hold named after the backup made a restore overwrite a live cluster

- **Found by** a model testing backups. Under `stop --id restore-$BACKUP_ID`, a restore into a cluster with rows exited 0, reverted 900 rows, brought back 100 and released the hold.
- **Cause.** Release 0.2.0 marked an unfinished restore by a hold, and `Restore` still took any hold with that prefix for the marker. That skipped both checks for rows.
- **Fix.** The marker is gone: only the coordinator's restore record says that a restore is unfinished. The report proposed to match 0.2.0's names more closely, but an operator can choose those too.
- **Cost.** A restore that 0.2.0 left unfinished is now exit 3, "not empty". It is repeated into an empty cluster.
- **Test.** `RestoreSafetyTest.holdNamedAfterTheBackupIsNoUnfinishedRestore`.
