# page-5: The web page does not count failed backups as problems

**Found by** a model testing the web page. After a manual backup had failed with 403, "What needs me?" said "Nothing". The same report found that a later aborted backup hides the failed one, and that a backup refused for a missing mount leaves no trace.

**Cause.** `findProblems` in `problems.js` lists only the schedule's problems. `backups.js` shows only the last ended backup.

**Fix.** For each repository, the latest failed backup and verification are problems until a later one succeeds. An aborted job hides neither.

**Not fixed.** The page reads only its last two pages of jobs. A backup that is refused before it becomes a job leaves no trace but its exit code and the growing age of the last backup.

**Test.** `WebPageBackupFailureTest`.
