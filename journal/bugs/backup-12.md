# backup-12: after a rollback, `backup --repository` was rejected with the advice to back up

**Found by** a model testing backups, after giving the only coordinator an old disk.

**Cause.** `RECORD_BACKUP` was not among the commands that a rolled-back coordinator accepts.

**Fix.** It is now. That alone was not enough: a backup's beginning waits until every shard has the new row version, and no directive is sent after a rollback. It no longer waits then. A backup records the version that its cuts had, so
the next one includes everything written since.

**Cost.** After a rollback the row version stands still, so each incremental backup repeats the changes of the earlier ones.

**Test.** `RollbackDetectorTest.electionsAndDecisionsBeforeTheFirstReportDoNotHideARollback`, whose last command timed out with only the first half of the fix.
