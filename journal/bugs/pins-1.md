# pins-1: `--as-of` selected a backup that was cut before a restore and published after it

**Found by** a model [checking](../decisions/check-0.8-slow-jobs.md) the fix of [sequel-4](sequel-4.md). It is a gap in that fix.

**How it showed.** A backup was paused during its uploads. The cluster was emptied and restored from an earlier backup, and the paused one was then resumed. `export --as-of` with the current time exited 0 with 10,000 rows that the restore had discarded.
If the backup ended before the restore, the command exited 3.

**Cause.** `BackupsByTime.recordRestore` marked only the newest published backup.

**Fix.** It also marks every pending backup.

**Test.** `BackupsByTimeTest.restoreDiscardsABackupThatIsPublishedAfterIt` failed without the fix.

**Cost.** A restore into the repository's own cluster makes one more listing, and one write for each pending backup.
