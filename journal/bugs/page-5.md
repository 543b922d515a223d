# page-5: The web page does not count failed backups as problems

**Open.** Its test is expected to fail.

**Found by** a model testing the web page. After a manual backup had failed with 403, "What needs me?" said "Nothing". The same report found that a later aborted backup hides the failed one, and that a backup refused for a missing mount leaves no trace.

**Cause.** `findProblems` in `problems.js` lists only the schedule's problems. `backups.js` shows only the last ended backup.

**Proposed fix.** List the latest failed backup or verification as a problem until a later one succeeds.

**Test.** `WebPageBackupFailureTest`, for the failed manual backup.
