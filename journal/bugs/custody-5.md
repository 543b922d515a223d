# custody-5: a removal that waited for a paused backup named no reason

- **Found by** a model testing the operator's tools.
- **How it showed.** `node replace` of one of the last two servers with a backup's cut stood still, and its `waiting_for` was null. Only `status` named the backup.
- **Cause.** `NodeRemovals.explainWait` lacked that case.
- **Fix.** It names a backup that blocks a planned change of one of the removal's shards.
- **Test.** `PendingCutTest.removalThatWaitsForAPausedBackupNamesIt`.
